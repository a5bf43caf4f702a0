//! Carries out a shard's outputs other than messages.

use std::sync::Arc;

use bucketlog_protocol::Output;
use tokio::time::Instant;

use crate::peer;
use crate::service::ReplyQueue;
use crate::session::Session;

/// Drains `outputs`, whose messages have been sent, and passes on the replies that are due.
pub(super) fn dispatch_outputs(
    session: &Arc<Session>,
    outputs: &mut Vec<Output>,
    replies: &mut ReplyQueue,
    now: Instant,
) {
    for output in outputs.drain(..) {
        match output {
            Output::Reply { token, reply } => replies.add_reply(token, reply, now),
            Output::RoundReached { token, result } => session.clients.finish_round_wait(token, result),
            Output::Relay(output) => session.clients.handle_relay_output(output),
            Output::Send { .. } => {}
            Output::Fetch { peer, request, missing_bytes } => peer::start_fetch(session, peer, request, missing_bytes),
            Output::CancelFetch { peer, request } => peer::cancel_fetch(session, &peer, &request),
            Output::Submit(submission) => session.submissions.add_submission(*submission),
            Output::Migrate(step) => drop(session.migration_steps.try_send(step)),
            Output::Claim(claim) => drop(session.claims.try_send(claim)),
            Output::Locate(bucket) => crate::ledger::locate_bucket(session, bucket),
            Output::ConfirmFeed(refusal) => crate::ledger::confirm_refusal(session, refusal),
            Output::Committed { bucket } => session.clients.subscriptions.notify_subscribers(&bucket),
        }
    }
    replies.send_due_replies(now, |connection_id, responses| {
        if let Some(responses) = session.shards.route_replies(connection_id, responses) {
            session.clients.send_responses(connection_id, responses);
        }
    });
}
