//! Verifies append replies, with one signature batch for all that are ready.

use std::sync::Arc;

use bucketlog_proof::{NetworkId, SignedDigest, Statement};
use bucketlog_protocol::api::AppendReply;
use bucketlog_rpc::provider::AppendResponse;
use tokio::sync::{OwnedSemaphorePermit, mpsc};
use tokio::time::Instant;

use super::job::Job;
use super::table::{fail_request, get_append_id};
use super::{REPLY_QUEUE_CAPACITY, Saved};
use crate::client::Shared;
use crate::failure::Failure;
use crate::provider::Provider;

/// One message of a provider's append stream.
pub(super) struct ReplyMessage {
    pub provider: Arc<Provider>,
    pub replies: Vec<AppendResponse>,
    pub _permit: OwnedSemaphorePermit,
}

struct MatchedReply {
    message_index: usize,
    request_id: u64,
    job: Arc<Job>,
    reply: AppendReply,
}

pub(super) async fn run_verifier(shared: Arc<Shared>, mut receiver: mpsc::Receiver<ReplyMessage>) {
    let (mut messages, mut matched, mut signatures) = (Vec::new(), Vec::new(), Vec::new());
    while receiver.recv_many(&mut messages, REPLY_QUEUE_CAPACITY).await > 0 {
        for (message_index, ReplyMessage { provider, replies, .. }) in messages.iter_mut().enumerate() {
            for AppendResponse { request_id, reply } in replies.drain(..) {
                let Some(job) = shared.appender.table.get_job(get_append_id(request_id)) else { continue };
                if job.bucket.record.primaries.0.contains(&provider.id) {
                    matched.push(MatchedReply { message_index, request_id, job, reply });
                }
            }
        }
        for MatchedReply { reply, .. } in matched.iter().filter(|matched| !matched.job.is_uncached) {
            collect_signatures(reply, &shared.network, &mut signatures);
        }
        shared.signature_cache.preload_signatures(&mut signatures);
        let now = Instant::now();
        for MatchedReply { message_index, request_id, job, reply } in matched.drain(..) {
            let provider = &messages[message_index].provider;
            if let Err(failure) = handle_reply(&shared, provider, (request_id, &job), reply, now) {
                provider.report_failure(&shared, &failure);
                fail_request(&shared, provider, request_id, failure);
            }
        }
        messages.clear();
    }
}

/// Adds the signature checks that `reply` needs. A malformed one is skipped here, and fails in [`handle_reply`].
fn collect_signatures(reply: &AppendReply, network: &NetworkId, signatures: &mut Vec<SignedDigest>) {
    match reply {
        AppendReply::Acknowledged(receipt) => {
            signatures
                .extend(receipt.signature.to_signed_digest(&Statement::Vote(receipt.proposal.to_value()), network));
        }
        AppendReply::Saved { checkpoint, .. } => {
            let statement = Statement::Checkpoint(checkpoint.checkpoint);
            signatures.extend(checkpoint.signatures.iter().flat_map(|item| item.to_signed_digest(&statement, network)));
        }
        AppendReply::Refused(_) => {}
    }
}

fn handle_reply(
    shared: &Shared,
    provider: &Provider,
    (request_id, job): (u64, &Arc<Job>),
    reply: AppendReply,
    now: Instant,
) -> Result<(), Failure> {
    let header = &job.entry.entry.header;
    let verifier = shared.get_verifier(job.is_uncached);
    match reply {
        AppendReply::Acknowledged(receipt) => {
            job.bucket.verify_receipt(&receipt, header, &shared.network, &verifier)?;
            job.accept_receipt(receipt, &shared.persistence);
        }
        AppendReply::Saved { checkpoint, proof } => {
            let checkpoint = job.bucket.verify_checkpoint(checkpoint, &shared.network, &verifier)?;
            proof.verify(header, &checkpoint)?;
            let Some(pending) = shared.appender.table.remove_append(get_append_id(request_id)) else { return Ok(()) };
            if let Some(attempt) = pending.get_attempt(provider) {
                provider.update_health(|health| health.record_saved(now - attempt.sent_at, now));
            }
            let saved = Saved { sequence: proof.sequence, header: header.clone(), checkpoint, proof };
            job.accept_saved(saved, &shared.persistence);
        }
        AppendReply::Refused(refusal) => return Err(refusal.into()),
    }
    Ok(())
}
