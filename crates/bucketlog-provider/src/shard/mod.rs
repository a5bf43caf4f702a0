//! The tasks that drive the shards. Each wake-up drains all ready input, runs one step and dispatches its output.

mod dispatch;
mod pacing;
mod reports;
mod router;

use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bucketlog_protocol::{Now, Shard};
use tokio::time::{Instant, sleep_until, timeout};

use self::dispatch::Dispatcher;
use self::pacing::{Pacer, wait_for_next_step};
use self::router::Delivery;
pub(crate) use self::router::ShardRouter;
use crate::error::SessionError;
use crate::session::Session;

pub(crate) async fn run_shard(session: Arc<Session>, shard_index: usize) -> Result<(), SessionError> {
    let node = &session.node;
    let config = node.config.to_shard_config(node.genesis.window);
    let mut shard = Shard::new(config, session.identity.clone(), session.store.clone());
    let mut hook = node.create_hook.as_ref().map(|create_hook| create_hook(&session.identity));
    let mailbox = session.shards.get_mailbox(shard_index);
    let mut durable_sequence = session.store.subscribe_durable();
    let mut dispatcher = Dispatcher::new(session.clone());
    let mut pacer = Pacer::new(node.config.max_step_interval, node.config.threads);
    let mut delivery = Delivery::default();
    let mut outputs = Vec::new();
    let origin = Instant::now();
    let mut timer = pin!(sleep_until(origin));
    let mut is_timer_set = false;
        let (clock, gap_us) = (read_switch("BL_CLOCK", 0), read_switch("BL_GAP_US", 0));
    loop {
        let step_time = Instant::now();
        durable_sequence.mark_unchanged();
        mailbox.take_delivery(&mut delivery);
        session.drop_unconfirmed_messages(&mut delivery.inputs);
        if let Some(hook) = &mut hook {
            hook.intercept_inputs(&mut delivery.inputs, &session.store);
        }
        session.counters.steps.add(1);
        session.counters.step_inputs.add(delivery.inputs.len());
        shard.set_ledger_late(session.feed.is_late(step_time));
        shard.step(&mut delivery.inputs, read_clocks(step_time - origin))?;
        delivery.release_senders();
        let next_step_time = pacer.schedule_next_step(step_time, &shard.get_statistics());
        if next_step_time.is_some() && shard.is_waiting_for_sync() {
            // The statements that wait for this step's sync then share the packets of its other output.
            _ = timeout(node.config.max_step_interval, durable_sequence.changed()).await;
            durable_sequence.mark_unchanged();
            shard.step(&mut delivery.inputs, read_clocks(origin.elapsed()))?;
        }
        outputs.extend(shard.drain_outputs());
        if let Some(hook) = &mut hook {
            hook.intercept_outputs(&mut outputs, &session.store);
        }
        dispatcher.dispatch_outputs(&mut outputs, step_time);
        shard.drain_equivocations().for_each(|statements| reports::report_equivocation(&session, statements));
        *mailbox.statistics.lock() = shard.get_statistics();

        let shard_deadline = shard.get_deadline_us().map(|deadline_us| origin + Duration::from_micros(deadline_us));
        // A timer that is too early stays set: a spare step costs less than moving the timer at every step.
        let deadline = shard_deadline.into_iter().chain(dispatcher.get_deadline()).min();
        if let Some(deadline) = deadline.filter(|deadline| !is_timer_set || *deadline < timer.deadline()) {
            timer.as_mut().reset(deadline);
            is_timer_set = true;
        }
        wait_for_next_step(next_step_time).await;
                let is_busy = shard.get_statistics().active_bucket_count >= 32;
        let is_clocked = clock == 1 && is_busy && shard.is_waiting_for_sync();
        let gap_end = step_time + Duration::from_micros(gap_us as u64);
        if is_busy && gap_end > Instant::now() {
            if clock == 2 {
                std::thread::sleep(gap_end.saturating_duration_since(Instant::now()));
            } else {
                sleep_until(gap_end).await;
            }
        }
        tokio::select! {
            biased;
            () = &mut timer, if is_timer_set => is_timer_set = false,
            () = mailbox.wait_for_delivery(), if !is_clocked => {}
            _ = durable_sequence.changed(), if shard.is_waiting_for_sync() => {}
        }
    }
}

pub(crate) fn read_switch(name: &str, default: usize) -> usize {
    std::env::var(name).map_or(default, |text| text.parse().unwrap())
}

fn read_clocks(uptime: Duration) -> Now {
    let unix_time = SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
    Now { monotonic_us: uptime.as_micros() as u64, unix_ms: unix_time.as_millis() as u64 }
}
