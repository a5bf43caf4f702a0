//! Verifies the responses that have arrived, with one signature batch for all, and applies them.

use std::ops::Range;

use bucketlog_proof::{DirectVerifier, SignatureVerifier, SignedCheckpoint, SignedDigest};

use super::operation::{PendingOperation, Phase, to_operation_id};
use super::{ClientCore, Completion};
use crate::verify::{Claim, DeferredVerifier, ResponseChecker};
use crate::{Answer, CheckpointUpdate, Failure, Fork, Operation, Output, VerifiedTree};

/// A response whose hashes and paths are checked, and whose signatures are not.
struct CheckedResponse {
    request_id: u64,
    claim: Result<Claim, Failure>,
    /// The signatures on which `claim` depends, as indexes into the batch.
    signature_indexes: Range<usize>,
    is_uncached: bool,
}

impl ClientCore {
    pub(super) fn process_responses(&mut self) {
        let (mut batch, verifier) = (Vec::with_capacity(self.responses.len()), DeferredVerifier::default());
        for (request_id, response) in std::mem::take(&mut self.responses) {
            let Some(operation) = self.operations.get(&to_operation_id(request_id)) else { continue };
            let Some(attempt) = operation.find_request(request_id).map(|index| &operation.attempts[index]) else {
                continue;
            };
            let checker = ResponseChecker {
                genesis: &self.genesis,
                network: &self.network,
                bucket: &operation.request.bucket,
                provider: self.providers[attempt.provider_index].id,
                known: &attempt.known,
                min_proven_size: operation.get_min_proven_size(),
                nonce: &operation.nonce,
                verifier: &verifier,
            };
            let first_index = verifier.0.borrow().len();
            let claim = checker.check_response(&operation.request.task, response);
            let signature_indexes = first_index..verifier.0.borrow().len();
            let is_uncached = operation.request.is_uncached;
            batch.push(CheckedResponse { request_id, claim, signature_indexes, is_uncached });
            // The next push of a subscription continues this one, so it can be checked only after this is applied.
            if operation.subscription.is_some() {
                self.apply_batch(&mut batch, &verifier.0.take());
            }
        }
        self.apply_batch(&mut batch, &verifier.0.take());
    }

    fn apply_batch(&mut self, batch: &mut Vec<CheckedResponse>, signatures: &[SignedDigest]) {
        let cached = batch.iter().filter(|response| !response.is_uncached && response.claim.is_ok());
        let cached_signatures = cached.flat_map(|response| &signatures[response.signature_indexes.clone()]);
        self.signature_cache.preload_signatures(&mut cached_signatures.copied().collect());
        for CheckedResponse { request_id, claim, signature_indexes, is_uncached } in batch.drain(..) {
            let verify_signature = |signed| match is_uncached {
                true => DirectVerifier.verify_signature(signed),
                false => self.signature_cache.verify_signature(signed),
            };
            let claim = claim.and_then(|claim| {
                signatures[signature_indexes].iter().try_for_each(verify_signature)?;
                Ok(claim)
            });
            self.update_operation(to_operation_id(request_id), |core, operation| match claim {
                Ok(claim) => core.apply_claim(operation, request_id, claim),
                Err(failure) => core.fail_attempt(operation, request_id, failure).err().map(Into::into),
            });
        }
    }

    fn apply_claim(&mut self, operation: &mut PendingOperation, request_id: u64, claim: Claim) -> Option<Completion> {
        let (attempt_index, now) = (operation.find_request(request_id)?, self.now);
        if operation.subscription.is_some() {
            let Claim::Answer(Answer::Read(head, entries), tree) = claim else {
                unreachable!("a subscription's claims are reads")
            };
            return self.accept_push(operation, attempt_index, (head, entries), tree);
        }
        let attempt = &mut operation.attempts[attempt_index];
        let provider_index = attempt.provider_index;
        if std::mem::replace(&mut attempt.phase, Phase::Acknowledged) == Phase::Sent {
            let connection = self.edit_connection(provider_index);
            connection.round_trip = connection.round_trip.min(Some(now - attempt.wait.started_at));
            connection.progress.record_response(&mut attempt.wait, now);
        }
        let (answer, tree) = match claim {
            Claim::Receipt(receipt) => {
                self.accept_receipt(operation, receipt);
                return None;
            }
            Claim::Answer(answer, tree) => (answer, tree),
        };
        self.record_success(operation, request_id);
        self.remove_attempt(operation, 0);
        Some(match answer {
            Answer::Saved(saved) => self.accept_saved(operation, saved, tree),
            answer => {
                if let Answer::Location(Some(lookup)) = &answer {
                    self.adopt_lookup(&operation.request.bucket, lookup.clone());
                }
                if let Answer::WriterKey(provider, key) = answer {
                    let Operation { bucket, key: writer, .. } = &operation.request;
                    bucket.insert_writer_key(writer.public_key(), provider, key);
                    let output =
                        bucket.is_stored().then(|| Output::WriterKey { writer: writer.clone(), provider, key });
                    self.outputs.extend(output);
                }
                let (result, update) = match answer.get_checkpoint() {
                    Some(signed) => self.record_checkpoint(operation, signed, tree),
                    None => (Ok(()), None),
                };
                Completion { result: result.map(|()| answer).map_err(Into::into), update }
            }
        })
    }

    /// Adds a verified checkpoint to the bucket's state. Returns an update if the state changed or has a conflict.
    pub(super) fn record_checkpoint(
        &mut self,
        operation: &PendingOperation,
        signed: &SignedCheckpoint,
        tree: VerifiedTree,
    ) -> (Result<(), Fork>, Option<CheckpointUpdate>) {
        let (state, checkpoint) = (&operation.request.bucket, signed.checkpoint);
        let mut bucket = state.lock();
        let result = bucket.known.insert_checkpoint(tree.to_known_checkpoint(checkpoint), &tree.prefixes);
        if result == Ok(true) && bucket.known.highest() == checkpoint {
            bucket.signed = Some(Box::new(signed.clone()));
            self.woken_operations.extend(&bucket.subscriptions);
        }
        drop(bucket);
        self.start_linking(operation);
        if checkpoint.is_sealed && checkpoint.epoch == state.get_record().epoch {
            self.start_lookup(operation, None, None);
        }
        let has_update = state.is_stored() && result != Ok(false);
        (result.map(drop), has_update.then(|| CheckpointUpdate { signed: Box::new(signed.clone()), tree }))
    }
}
