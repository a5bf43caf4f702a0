//! Verifies append replies, with one signature batch for all that are ready.

use std::cell::RefCell;
use std::ops::Range;
use std::sync::Arc;

use bucketlog_proof::{NetworkId, Receipt, SignatureVerifier, SignedDigest, VerifyError};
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

/// A reply whose hashes and paths are checked, and whose signatures are not.
struct CheckedReply {
    message_index: usize,
    request_id: u64,
    job: Arc<Job>,
    claim: Result<Claim, Failure>,
    /// The signature checks on which `claim` depends, as indexes into the batch.
    signature_indexes: Range<usize>,
}

#[allow(clippy::large_enum_variant, reason = "half of all replies are the large variant")]
enum Claim {
    Acknowledged(Receipt),
    Saved(Saved),
}

/// Accepts every signature and lists it, so that the paths that lead to it are hashed only once.
struct DeferredVerifier(RefCell<Vec<SignedDigest>>);

impl SignatureVerifier for DeferredVerifier {
    fn verify_signature(&self, signed: &SignedDigest) -> Result<(), VerifyError> {
        self.0.borrow_mut().push(*signed);
        Ok(())
    }
}

pub(super) async fn run_verifier(shared: Arc<Shared>, mut receiver: mpsc::Receiver<ReplyMessage>) {
    let mut messages = Vec::new();
    while receiver.recv_many(&mut messages, REPLY_QUEUE_CAPACITY).await > 0 {
        handle_messages(&shared, &mut messages);
        messages.clear();
    }
}

fn handle_messages(shared: &Arc<Shared>, messages: &mut [ReplyMessage]) {
    let reply_count = messages.iter().map(|message| message.replies.len()).sum();
    let mut checked = Vec::with_capacity(reply_count);
    let deferred = DeferredVerifier(RefCell::new(Vec::with_capacity(2 * reply_count)));
    for (message_index, ReplyMessage { provider, replies, .. }) in messages.iter_mut().enumerate() {
        for AppendResponse { request_id, reply } in replies.drain(..) {
            let Some(job) = shared.appender.table.get_job(get_append_id(request_id), provider) else { continue };
            let first_index = deferred.0.borrow().len();
            let claim = check_reply(reply, &job, &shared.network, &deferred);
            let signature_indexes = first_index..deferred.0.borrow().len();
            checked.push(CheckedReply { message_index, request_id, job, claim, signature_indexes });
        }
    }
    let signatures = deferred.0.into_inner();
    let cached = checked.iter().filter(|reply| !reply.job.is_uncached);
    let mut batch = cached.flat_map(|reply| &signatures[reply.signature_indexes.clone()]).copied().collect();
    shared.signature_cache.preload_signatures(&mut batch);

    let now = Instant::now();
    for CheckedReply { message_index, request_id, job, claim, signature_indexes } in checked {
        let provider = &messages[message_index].provider;
        let verifier = shared.get_verifier(job.is_uncached);
        let verify_claim = |claim| {
            signatures[signature_indexes].iter().try_for_each(|signed| verifier.verify_signature(signed))?;
            Ok(claim)
        };
        match claim.and_then(verify_claim) {
            Ok(Claim::Acknowledged(receipt)) => job.accept_receipt(receipt, shared),
            Ok(Claim::Saved(saved)) => {
                let Some(pending) = shared.appender.table.remove_append(get_append_id(request_id)) else { continue };
                if let Some(attempt) = pending.get_attempt(provider) {
                    provider.update_health(|health| health.record_saved(now - attempt.sent_at, now));
                }
                job.accept_saved(saved, shared);
            }
            Err(failure) => {
                provider.report_failure(shared, &failure);
                fail_request(shared, provider, request_id, failure);
            }
        }
    }
}

fn check_reply(
    reply: AppendReply,
    job: &Job,
    network: &NetworkId,
    deferred: &DeferredVerifier,
) -> Result<Claim, Failure> {
    let header = &job.entry.entry.header;
    match reply {
        AppendReply::Acknowledged(receipt) => {
            job.bucket.verify_receipt(&receipt, header, network, deferred)?;
            Ok(Claim::Acknowledged(receipt))
        }
        AppendReply::Saved { checkpoint, proof } => {
            let checkpoint = job.bucket.verify_checkpoint(checkpoint, network, deferred)?;
            proof.verify(header, &checkpoint)?;
            Ok(Claim::Saved(Saved { sequence: proof.sequence, header: header.clone(), checkpoint, proof }))
        }
        AppendReply::Refused(refusal) => Err(refusal.into()),
    }
}
