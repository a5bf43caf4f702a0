//! Builds the request of an attempt, and queues it on an open connection.

use bucketlog_proof::ProviderId;
use bucketlog_proof::authenticator::WriterKeyRequest;
use bucketlog_proof::limits::MAX_BLOB_BYTES;
use bucketlog_protocol::api::MAX_RANGE_BYTES;
use bucketlog_protocol::device::{
    APPEND_OVERHEAD_BYTES, MAX_KNOWN_SIZES, MAX_WHOLE_MESSAGE_BYTES, PolicyRequest, ProveRequest, ReadRequest, Request,
};

use super::ClientCore;
use super::operation::{Attempt, PendingOperation, Phase, Purpose};
use crate::bucket::can_authenticate;
use crate::health::RequestClass;
use crate::timing::{SLOW_LINK_BYTES_PER_SECOND, TLS_RECORD_BYTES, get_transfer_time};
use crate::verify::get_min_round;
use crate::{Failure, KnownCheckpoint, Operation, Target, Task};

impl ClientCore {
    /// Queues attempt `request_id`, whose connection is open.
    pub(super) fn send_attempt(&mut self, operation: &mut PendingOperation, request_id: u64) {
        self.withdraw_rival_attempts(operation, request_id);
        let attempt_index = operation.find_request(request_id).expect("the attempt is pending");
        let (provider_index, now) = (operation.attempts[attempt_index].provider_index, self.now);
        let known = list_known_checkpoints(operation);
        let request = self.build_request(operation, provider_index, &known);
        let predecessor = self.find_predecessor(operation).and_then(|other| other.find_attempt(provider_index));
        let predecessor_id = predecessor.map(|attempt| attempt.request_id);
        let is_append = operation.get_class() == RequestClass::Append;
        self.statistics.retry_count += u64::from(is_append && operation.send_count > 0);
        operation.send_count += 1;
        operation.record_entry_copy(self.providers[provider_index].id, now);
        // The proposer may have failed after it answered this client and before its followers had the checkpoint.
        let is_read_retry = !is_append && operation.retries.attempt_count > 1;
        if is_read_retry && let Some(signed) = operation.request.bucket.lock().signed.clone() {
            self.edit_connection(provider_index).push_request(request_id, Request::Checkpoint(signed), now);
        }
        let (connection, mut is_short_upload) = (self.edit_connection(provider_index), false);
        if is_append {
            is_short_upload =
                connection.push_append((request_id, request), estimate_transfer_bytes(operation), predecessor_id, now);
        } else {
            connection.push_request(request_id, request, now);
        }
        operation.attempts[attempt_index].known = known;
        self.start_wait(operation, attempt_index, is_short_upload);
        self.request_writer_key(operation, self.providers[provider_index].id);
    }

    /// Asks `provider`, to which `operation` has just been sent, for a missing writer key. That costs no round trip.
    ///
    /// A state that is not stored may serve one append only, and then the request would cost more than the key saves.
    fn request_writer_key(&mut self, operation: &PendingOperation, provider: ProviderId) {
        let Operation { bucket, key, task: Task::Append { entry, .. }, .. } = &operation.request else { return };
        let writer = key.public_key();
        let is_useful = bucket.is_stored() && can_authenticate(entry) && entry.entry.header.writer == writer;
        if is_useful && bucket.lock().writer_keys.start_request(writer, provider) {
            let (id, request) =
                (self.allocate_internal_id(), operation.derive_request(Task::GetWriterKey, Target::Once(provider)));
            self.insert_operation(id, request, Purpose::WriterKey);
        }
    }

    /// Starts the timeout for the next response to an attempt. `is_short_upload` is the result of `push_append`.
    pub(super) fn start_wait(&mut self, operation: &mut PendingOperation, attempt_index: usize, is_short_upload: bool) {
        let request_id = operation.attempts[attempt_index].request_id;
        let expected_bytes = estimate_transfer_bytes(operation);
        let is_chunked = is_short_upload || expected_bytes > MAX_WHOLE_MESSAGE_BYTES as u64;
        let amounts = match &operation.request.task {
            // A message just below the limit of one frame counts in both lanes, since its exact length is not known.
            Task::Append { entry, .. } => [
                (entry.entry.blob.len() < MAX_WHOLE_MESSAGE_BYTES).into(),
                if is_chunked { expected_bytes } else { 0 },
                0,
            ],
            // The length of a response is unknown, so each may be the longest.
            _ => [1, 0, if expected_bytes > 0 { MAX_BLOB_BYTES as u64 } else { 0 }],
        };
        let first_bytes = if is_chunked { expected_bytes.min(TLS_RECORD_BYTES) } else { 0 };
        let timeout =
            self.get_base_timeout(operation, request_id) + get_transfer_time(first_bytes, SLOW_LINK_BYTES_PER_SECOND);
        let is_whole_append = !is_chunked && operation.get_class() == RequestClass::Append;
        let (attempt, now) = (&mut operation.attempts[attempt_index], self.now);
        let progress = &mut self.edit_connection(attempt.provider_index).progress;
        attempt.wait = progress.start_wait(amounts, now);
        progress.add_whole_bytes(&mut attempt.wait, if is_whole_append { expected_bytes } else { 0 });
        (attempt.phase, attempt.timeout) = (Phase::Sent, timeout);
    }

    /// Withdraws the attempts that wait for a handshake, and those whose transfers would compete for the link.
    fn withdraw_rival_attempts(&mut self, operation: &mut PendingOperation, request_id: u64) {
        let is_read = operation.get_class() == RequestClass::Read;
        let is_transferring = |core: &Self, attempt: &Attempt| {
            (is_read && attempt.wait.is_transfer)
                || core.get_connection(attempt.provider_index).is_uploading(attempt.request_id)
        };
        let candidate_count = operation.list_candidates().len();
        for attempt in operation.attempts.iter().filter(|attempt| attempt.phase == Phase::Sent) {
            if is_transferring(self, attempt) {
                operation.retries.stall_count += 1;
                let failure = Failure::Unreachable("its transfer stalled".to_owned());
                let entry = (self.providers[attempt.provider_index].id, failure);
                // The rest of the request is never sent.
                operation.retries.failures.unanswered.remove_copy(&entry.0);
                let result = operation.retries.failures.record_failure(entry, candidate_count, self.now);
                result.expect("an unreachable provider ends no operation");
            }
        }
        self.cancel_attempts(operation, |core, attempt| {
            attempt.request_id != request_id && (attempt.phase == Phase::Connecting || is_transferring(core, attempt))
        });
    }

    fn build_request(&self, operation: &PendingOperation, provider_index: usize, known: &[KnownCheckpoint]) -> Request {
        let provider = self.providers[provider_index].id;
        let (state, task) = (&operation.request.bucket, &operation.request.task);
        let (bucket, max_bytes) = (state.id(), MAX_RANGE_BYTES as u32);
        let get_grant = || state.get_grant(&operation.request.key, &self.network, provider);
        let build_query = || {
            let query = task.get_query();
            ReadRequest {
                bucket,
                grant: (query.max_count > 0).then(get_grant),
                first_sequence: query.first_sequence,
                max_count: query.max_count,
                min_round: get_min_round(query, known),
                is_fresh: false,
                known_sizes: known.iter().map(|known| known.checkpoint.size).collect(),
            }
        };
        match *task {
            Task::Append { ref entry, .. } => Request::Append(entry.clone(), state.authenticate_entry(entry)),
            Task::GetWriterKey => {
                let binding = &self.get_connection(provider_index).session_binding;
                Request::GetWriterKey(WriterKeyRequest::sign(&operation.request.key, &self.network, &provider, binding))
            }
            Task::Read(_) => Request::Read { query: build_query(), max_bytes },
            Task::FreshRead(_) => Request::FreshRead { query: build_query(), max_bytes, nonce: operation.nonce },
            Task::Subscribe { .. } => {
                Request::Subscribe { query: build_query(), max_bytes, credit: operation.get_subscription_credit() }
            }
            Task::Prove { entry, is_earliest } => {
                // A majority of such answers has made the operation wait for a lookup, which has not supplied the epoch.
                let epochs = operation.retries.failures.list_unknown_epochs();
                let unknown_count = epochs.filter(|epoch| state.find_record(*epoch).is_none()).count();
                let is_earliest = is_earliest && 2 * unknown_count < operation.list_candidates().len();
                let min_round = state.get_checkpoint().round;
                Request::Prove(ProveRequest { bucket, grant: get_grant(), entry, is_earliest, min_round })
            }
            Task::GetPolicy { min_round } => {
                Request::GetPolicy(PolicyRequest { bucket, grant: get_grant(), min_round })
            }
            Task::Sample(ref challenge) => {
                let (grant, challenge) = (get_grant(), (**challenge).clone());
                Request::Sample(Box::new(bucketlog_protocol::device::SampleRequest { grant, challenge }))
            }
            Task::GetFetchCounters { peer } => Request::GetFetchCounters { bucket, peer },
            Task::ClaimPossession { min_round } => Request::ClaimPossession { bucket, grant: get_grant(), min_round },
            Task::Locate { epoch } => Request::Locate { bucket, epoch },
        }
    }
}

/// Lists the checkpoints that the response must extend. Only reads have consistency proofs.
fn list_known_checkpoints(operation: &PendingOperation) -> Vec<KnownCheckpoint> {
    if !matches!(operation.request.task, Task::Read(_) | Task::FreshRead(_) | Task::Subscribe { .. }) {
        return Vec::new();
    }
    let mut checkpoints = match &operation.purpose {
        Purpose::Consistency(Some(overlap)) => vec![overlap.known.clone(), overlap.received.clone()],
        Purpose::Link(share) => {
            return [&[operation.request.bucket.get_checkpoint_with_peaks()], share.as_slice()].concat();
        }
        _ => Vec::new(),
    };
    let bucket = operation.request.bucket.lock();
    checkpoints.extend(bucket.known.iter().take(MAX_KNOWN_SIZES - checkpoints.len()).cloned());
    checkpoints
}

/// Estimates the length of the request or the response, whichever carries blobs. Returns 0 if neither does.
fn estimate_transfer_bytes(operation: &PendingOperation) -> u64 {
    match &operation.request.task {
        Task::Append { entry, .. } => (entry.entry.blob.len() + APPEND_OVERHEAD_BYTES) as u64,
        Task::Sample(_) => TLS_RECORD_BYTES,
        task => {
            let (query, known) = (task.get_query(), operation.request.bucket.get_checkpoint());
            let entry_count = query.max_count.min(known.size.saturating_sub(query.first_sequence).max(1));
            entry_count.saturating_mul(known.byte_count / known.size.max(1) + 1)
        }
    }
}
