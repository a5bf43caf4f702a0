//! The tasks that drive the shards. Each wake-up drains all ready input, runs one step and dispatches its output.

mod dispatch;
mod pacing;
mod reports;
mod router;

use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bucketlog_protocol::{Now, Shard, ShardGroup};
use futures::FutureExt;
use tokio::time::{Instant, sleep_until};

use self::dispatch::Dispatcher;
use self::pacing::{Pacer, block_until_complete, wait_for_next_step};
use self::router::Delivery;
pub(crate) use self::router::ShardRouter;
use crate::error::SessionError;
use crate::session::Session;

pub(crate) async fn run_shard(session: Arc<Session>, shard_index: usize) -> Result<(), SessionError> {
    let node = &session.node;
    let config = node.config.to_shard_config(node.genesis.window);
    let send_windows = session.shards.send_windows.clone();
    let (identity, verifier) = (session.identity.clone(), session.shards.verifier.clone());
    let mut shard =
        ShardGroup::from(Shard::with_shared_state(config, identity, session.store.clone(), verifier, send_windows));
    let mut hook = node.create_hook.as_ref().map(|create_hook| create_hook(&session.identity));
    let mailbox = session.shards.get_mailbox(shard_index);
    let mut durable_sequence = session.store.subscribe_durable();
    let mut dispatcher = Dispatcher::new(session.clone());
    let mut pacer = Pacer::new(node.config.max_step_interval, node.config.threads);
    let mut delivery = Delivery::default();
    let origin = session.shards.clock_origin;
    let mut timer = pin!(sleep_until(origin));
    let mut is_timer_set = false;
    let mut is_position_claimed = false;
    loop {
        let step_time = Instant::now();
        let next_step_time = pacer.schedule_next_step(step_time, &shard.get_statistics());
        mailbox.take_delivery(&mut delivery);
        delivery.messages.drain(..).for_each(|messages| messages.decode_inputs(&session.peers, &mut delivery.inputs));
        if let Some(hook) = &mut hook {
            hook.intercept_inputs(&mut delivery.inputs, &session.store);
        }
        session.counters.step_inputs.add(delivery.inputs.len());
        session.counters.steps.add(1);
        shard.set_ledger_late(session.feed.is_late(step_time));
        shard.set_feed_behind(session.feed.is_behind());
        std::mem::swap(shard.shards[0].inputs_mut(), &mut delivery.inputs);
        shard.prepare_step(read_clocks(step_time - origin))?;
        let sequence = shard.request_sync();
        if next_step_time.is_some() {
            // All of a paced step's statements share one signature, and one packet per peer, after its sync.
            let sync = durable_sequence.wait_for(|durable| Some(*durable) >= sequence);
            block_until_complete(sync, node.config.max_step_interval);
        }
        durable_sequence.mark_unchanged();
        shard.finish_step(read_clocks(origin.elapsed()))?;
        shard.request_sync();
        delivery.release_senders();
        if !is_position_claimed && shard.get_statistics().signed_batch_count > 0 {
            session.position_claim.wait_until_claimed().await;
            is_position_claimed = true;
        }
        if let Some(hook) = &mut hook {
            hook.intercept_outputs(shard.shards[0].outputs_mut(), &session.store);
        }
        dispatcher.dispatch_outputs(shard.shards[0].outputs_mut(), step_time);
        shard.drain_equivocations().for_each(|statements| reports::report_equivocation(&session, statements));
        *mailbox.statistics.lock() = shard.get_statistics();

        let shard_deadline = shard.get_deadline_us().map(|deadline_us| origin + Duration::from_micros(deadline_us));
        // A timer that is too early stays set: a spare step costs less than moving the timer at every step.
        let deadline = shard_deadline.into_iter().chain(dispatcher.get_deadline()).min();
        if let Some(deadline) = deadline.filter(|deadline| !is_timer_set || *deadline < timer.deadline()) {
            timer.as_mut().reset(deadline);
            is_timer_set = true;
        }
        // Without input, the wait below lets the other tasks run, and a yield would only add a poll of the sockets.
        if next_step_time.is_some() || mailbox.wait_for_delivery().now_or_never().is_some() {
            wait_for_next_step(next_step_time).await;
        }
        tokio::select! {
            biased;
            () = &mut timer, if is_timer_set => is_timer_set = false,
            () = mailbox.wait_for_delivery() => {}
            _ = durable_sequence.changed(), if shard.is_waiting_for_sync() => {}
        }
    }
}

fn read_clocks(uptime: Duration) -> Now {
    Now { monotonic_us: uptime.as_micros() as u64, unix_ms: get_unix_ms() }
}

pub(crate) fn get_unix_ms() -> u64 {
    SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}
