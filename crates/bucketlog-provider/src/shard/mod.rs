//! The tasks that drive the shards. Each wake-up drains all ready input, runs one step and dispatches its output.

mod dispatch;
mod pacing;
mod router;

use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bucketlog_protocol::{Now, Shard};
use tokio::time::{Instant, sleep_until};

use self::dispatch::Dispatcher;
use self::pacing::Pacer;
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
    let pacer = Pacer::new(node.config.max_step_interval);
    let mut delivery = Delivery::default();
    let mut outputs = Vec::new();
    let origin = Instant::now();
    let mut timer = pin!(sleep_until(origin));
    let mut is_timer_set = false;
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
        shard.step(&mut delivery.inputs, read_clocks(step_time - origin))?;
        delivery.release_senders();
        outputs.extend(shard.drain_outputs());
        if let Some(hook) = &mut hook {
            hook.intercept_outputs(&mut outputs, &session.store);
        }
        dispatcher.dispatch_outputs(&mut outputs, step_time);
        let statistics = shard.get_statistics();
        *mailbox.statistics.lock() = statistics;

        let shard_deadline = shard.get_deadline_us().map(|deadline_us| origin + Duration::from_micros(deadline_us));
        // A timer that is too early stays set: a spare step costs less than moving the timer at every step.
        let deadline = shard_deadline.into_iter().chain(dispatcher.get_deadline()).min();
        if let Some(deadline) = deadline.filter(|deadline| !is_timer_set || *deadline < timer.deadline()) {
            timer.as_mut().reset(deadline);
            is_timer_set = true;
        }
        pacer.wait_for_next_step(step_time, &statistics).await;
        tokio::select! {
            biased;
            () = &mut timer, if is_timer_set => is_timer_set = false,
            () = mailbox.wait_for_delivery() => {}
            _ = durable_sequence.changed(), if shard.is_waiting_for_sync() => {}
        }
    }
}

fn read_clocks(uptime: Duration) -> Now {
    let unix_time = SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
    Now { monotonic_us: uptime.as_micros() as u64, unix_ms: unix_time.as_millis() as u64 }
}
