//! The salvage service. It needs only the store, so it runs whatever the state of the bucket, the peers and the ledger.

use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, thread};

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::mmr::{prove_consistency, prove_inclusion};
use bucketlog_proof::salvage::{
    HeldCandidate, LostEntry, LostRun, PendingRequest, PendingResponse, SalvageContent, SalvageResponse,
};
use bucketlog_proof::{
    BucketId, CollapsedRun, Entry, EntryKind, Frontier, LogPosition, PublicKey, RunBounds, decode, encode,
};
use bucketlog_protocol::api::{FetchRequest, FetchResponse, Refusal, read_range};
use bucketlog_protocol::storage::{BucketInfo, BucketState};
use bucketlog_protocol::{LogReader, StorageError};
use bucketlog_rpc::proto::Payload;
use bucketlog_rpc::proto::salvage_server::{Salvage, SalvageServer};
use bucketlog_rpc::provider::encode_refusal;
use bucketlog_rpc::{ConnectionBudget, ResponsePermits, encode_bytes, get_caller};
use bucketlog_store::Store;
use tokio::sync::Semaphore;
use tonic::{Request, Response, Status};

use crate::blocking::run_blocking;
use crate::reader::ReadError;

const THREAD_COUNT: usize = 4;
/// How long a request waits for the index of a truncated log.
const INDEX_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a read is repeated while the disk fails, before the request fails.
const READ_RETRY_TIMEOUT: Duration = Duration::from_secs(1);
const READ_RETRY_DELAY: Duration = Duration::from_millis(20);
const MAX_REQUEST_BYTES: usize = 256;

pub(crate) fn create_server(store: &Store) -> SalvageServer<SalvageService> {
    let service = SalvageService { store: store.clone(), threads: Arc::new(Semaphore::new(THREAD_COUNT)) };
    SalvageServer::new(service).max_decoding_message_size(MAX_REQUEST_BYTES)
}

pub(crate) struct SalvageService {
    store: Store,
    threads: Arc<Semaphore>,
}

#[tonic::async_trait]
impl Salvage for SalvageService {
    async fn read(&self, request: Request<Payload>) -> Result<Response<Payload>, Status> {
        self.serve_request(request, read_copy).await
    }

    async fn read_pending(&self, request: Request<Payload>) -> Result<Response<Payload>, Status> {
        self.serve_request(request, read_pending).await
    }
}

impl SalvageService {
    async fn serve_request<T: BorshDeserialize + Copy + Send + 'static, U: BorshSerialize + 'static>(
        &self,
        request: Request<Payload>,
        read: fn(&Store, &PublicKey, T) -> Result<U, ReadError>,
    ) -> Result<Response<Payload>, Status> {
        let fetch = decode(&request.get_ref().data).map_err(|error| Status::invalid_argument(error.to_string()))?;
        let (caller, store, permits) = (get_caller(&request)?, self.store.clone(), ResponsePermits::default());
        permits.add_permit(ConnectionBudget::from_request(&request)?.reserve_response().await);
        let thread_permit = self.threads.clone().acquire_owned().await.expect("the semaphore is never closed");
        let result = run_blocking(move || {
            let _permit = thread_permit;
            retry_read(|| read(&store, &caller, fetch)).map(|response| encode_bytes(&response))
        });
        Ok(permits.build_response(Payload { data: result.await.map_err(encode_error)? }))
    }
}

/// Repeats `read` after an I/O error, because this copy may be the last one. Blocks.
fn retry_read<T>(read: impl Fn() -> Result<T, ReadError>) -> Result<T, ReadError> {
    let start_time = Instant::now();
    loop {
        match read() {
            Err(ReadError::Storage(StorageError::Io(_))) if start_time.elapsed() < READ_RETRY_TIMEOUT => {
                thread::sleep(READ_RETRY_DELAY);
            }
            result => return result,
        }
    }
}

/// `CatchingUp` stops the whole salvage, so a storage error gets another status, which skips only this copy.
fn encode_error(error: ReadError) -> Status {
    match error {
        ReadError::Refused(refusal) => encode_refusal(refusal),
        ReadError::Storage(error) => {
            tracing::warn!(%error, "a read failed");
            Status::internal("the provider cannot read its copy")
        }
    }
}

/// Returns the copy that a salvage reads, and its state of the bucket.
fn open_owned_copy(store: &Store, caller: &PublicKey, bucket: &BucketId) -> Result<(Store, BucketState), ReadError> {
    // The copy's policy may lack a revocation. The ledger's record of the devices does not depend on the copy's log.
    if !store.is_bucket_owner(bucket, caller)?.ok_or(Refusal::UnknownBucket)? {
        return Err(Refusal::Unauthorized.into());
    }
    let copy = store.open_for_salvage(bucket, INDEX_TIMEOUT)?.ok_or(Refusal::CatchingUp)?;
    let state = copy.load_bucket(bucket)?.ok_or(Refusal::UnknownBucket)?;
    Ok((copy, state))
}

/// A primary syncs a round's entries before it votes, but learns only later, or never, that the round was saved.
fn read_pending(store: &Store, caller: &PublicKey, request: PendingRequest) -> Result<PendingResponse, ReadError> {
    let (copy, state) = open_owned_copy(store, caller, &request.bucket)?;
    let pending = state.pending.unwrap_or_default();
    let candidate = pending.list_candidates().into_iter().nth(request.candidate_index.into());
    let candidate = candidate.map(|(proposal, staged, proposer_vote)| {
        copy.read_staged(staged).map(|entries| HeldCandidate { proposal, entries, proposer_vote })
    });
    // A lost hash ends the copy early. A later checkpoint shows the owner which saved entries are missing.
    let targets = pending.get_target().cloned().into_iter().chain(store.get_abandoned_checkpoint(&request.bucket));
    Ok(PendingResponse {
        target: targets.max_by_key(|signed| signed.checkpoint.round),
        candidate: candidate.transpose()?,
    })
}

fn read_copy(store: &Store, caller: &PublicKey, request: FetchRequest) -> Result<SalvageResponse, ReadError> {
    let (copy, mut state) = open_owned_copy(store, caller, &request.bucket)?;
    state.info.record.owner = store.load_bucket(&request.bucket)?.map_or(*caller, |state| state.info.record.owner);
    read_content(&copy, &state.info, request)
}

fn read_content(store: &Store, info: &BucketInfo, request: FetchRequest) -> Result<SalvageResponse, ReadError> {
    let FetchRequest { bucket, first_sequence, max_count } = request;
    let read = || read_confirmed_range(store, request);
    let result = read().or_else(|error| match error {
        StorageError::DamagedEntry { sequence, .. } if rebuild_policy(store, info, sequence) == Some(true) => read(),
        error => Err(error),
    });
    match result {
        Ok(FetchResponse { checkpoint, range: Some(range) }) => {
            return Ok(SalvageResponse { checkpoint, content: SalvageContent::Range(range) });
        }
        // The damaged entry may be the delete entry of a later one in the range.
        Err(StorageError::DamagedEntry { .. }) if max_count > 1 => {
            return read_content(store, info, FetchRequest { max_count: 1, ..request });
        }
        Ok(_) | Err(StorageError::DamagedEntry { .. }) => (),
        Err(error) => return Err(error.into()),
    }
    let checkpoint = store.get_checkpoint(&bucket)?;
    let size = checkpoint.as_ref().map_or(0, |signed| signed.checkpoint.size);
    if max_count == 0 || first_sequence >= size {
        return Ok(SalvageResponse { checkpoint, content: SalvageContent::None });
    }
    Ok(SalvageResponse { checkpoint, content: prove_loss(store, &bucket, first_sequence, size)? })
}

/// Returns [`StorageError::DamagedEntry`] only for a lost entry, although the store also returns it after a read error.
fn read_confirmed_range(store: &Store, request: FetchRequest) -> Result<FetchResponse, StorageError> {
    let FetchRequest { bucket, first_sequence, max_count } = request;
    match read_range(store, &bucket, first_sequence, max_count) {
        Err(StorageError::DamagedEntry { sequence, .. }) if !store.is_entry_lost(&bucket, sequence)? => {
            Err(io::Error::other(format!("the disk has failed a read of entry {sequence} of bucket {bucket}")).into())
        }
        result => result,
    }
}

/// Repairs entry `sequence` if it set the current policy, of which `info` has a second copy.
fn rebuild_policy(store: &Store, info: &BucketInfo, sequence: u64) -> Option<bool> {
    let (bucket, blob) = (info.record.bucket, encode(&info.policy));
    let header = store.read_unverified_header(&bucket, sequence).ok()??;
    let repair_with_writer = |writer| {
        let entry = Entry::new(bucket, EntryKind::Policy, header.write_id, writer, blob.clone().into()).ok()?;
        store.repair_entry(&bucket, sequence, &entry).ok()
    };
    // The damage may be in the stored writer.
    let writers = [header.writer, info.record.owner].into_iter().chain(info.policy.list_recipients());
    Some(writers.filter_map(repair_with_writer).any(|is_repaired| is_repaired))
}

/// Returns the hashes that stand for entry `sequence`, or for its run if the collapse entry is the damaged one.
fn prove_loss(store: &Store, bucket: &BucketId, sequence: u64, size: u64) -> Result<SalvageContent, StorageError> {
    let get_node = |node| store.get_node(bucket, node);
    let bounds = match store.list_runs(bucket, sequence..size.min(sequence + 2))?.into_iter().next() {
        None => {
            let prove_leaf =
                |sequence| Ok((store.get_leaf(bucket, sequence)?, prove_inclusion(sequence, size, get_node)?));
            let leaves = (sequence..size).take(2).map(prove_leaf).collect::<Result<_, StorageError>>()?;
            return Ok(SalvageContent::Lost(LostEntry(leaves)));
        }
        Some(run) if run.bounds.sequences.contains(&sequence) => run.bounds,
        Some(next) => {
            let bytes = store.get_leaf(bucket, sequence)?.byte_offset..next.bounds.bytes.start;
            RunBounds { sequences: sequence..sequence + 1, bytes }
        }
    };
    let start =
        LogPosition { frontier: Frontier::load(bounds.sequences.start, get_node)?, byte_count: bounds.bytes.start };
    let path = prove_consistency(bounds.sequences.end, size, get_node)?;
    Ok(SalvageContent::LostRun(LostRun { start, run: CollapsedRun::load(bounds, get_node)?, path }))
}
