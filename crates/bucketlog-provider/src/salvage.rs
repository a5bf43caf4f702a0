//! The salvage service. It needs only the store, so it runs whatever the state of the bucket, the peers and the ledger.

use std::sync::Arc;

use bucketlog_proof::mmr::prove_inclusion;
use bucketlog_proof::salvage::{LostEntry, SalvageContent, SalvageResponse};
use bucketlog_proof::{PublicKey, decode};
use bucketlog_protocol::api::{FetchRequest, FetchResponse, Refusal, read_range};
use bucketlog_protocol::{LogReader, StorageError};
use bucketlog_rpc::proto::Payload;
use bucketlog_rpc::proto::salvage_server::{Salvage, SalvageServer};
use bucketlog_rpc::provider::encode_refusal;
use bucketlog_rpc::{ConnectionBudget, ResponsePermits, encode_bytes, get_caller};
use bucketlog_store::Store;
use tokio::sync::Semaphore;
use tonic::{Request, Response, Status};

use crate::node::run_blocking;
use crate::reader::ReadError;

const THREAD_COUNT: usize = 4;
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
        let fetch = decode(&request.get_ref().data).map_err(|error| Status::invalid_argument(error.to_string()))?;
        let (caller, store, permits) = (get_caller(&request)?, self.store.clone(), ResponsePermits::default());
        permits.add_permit(ConnectionBudget::from_request(&request)?.reserve_response().await);
        let thread_permit = self.threads.clone().acquire_owned().await.expect("the semaphore is never closed");
        let result = run_blocking(move || {
            let _permit = thread_permit;
            read_copy(&store, &caller, fetch).map(|response| encode_bytes(&response))
        });
        Ok(permits.build_response(Payload { data: result.await.map_err(|error| encode_refusal(error.into()))? }))
    }
}

fn read_copy(store: &Store, caller: &PublicKey, request: FetchRequest) -> Result<SalvageResponse, ReadError> {
    let FetchRequest { bucket, first_sequence, max_count } = request;
    // The copy's policy may lack a revocation, but the owner never changes.
    if store.load_bucket(&bucket)?.ok_or(Refusal::UnknownBucket)?.info.record.owner != *caller {
        return Err(Refusal::Unauthorized.into());
    }
    match read_range(store, &bucket, first_sequence, max_count) {
        Ok(FetchResponse { checkpoint, range: Some(range) }) => {
            return Ok(SalvageResponse { checkpoint, content: SalvageContent::Range(range) });
        }
        // The damaged entry may be the delete entry of a later one in the range.
        Err(StorageError::DamagedEntry { .. }) if max_count > 1 => {
            return read_copy(store, caller, FetchRequest { max_count: 1, ..request });
        }
        Ok(_) | Err(StorageError::DamagedEntry { .. }) => (),
        Err(error) => return Err(error.into()),
    }
    let checkpoint = store.get_checkpoint(&bucket)?;
    let size = checkpoint.as_ref().map_or(0, |signed| signed.checkpoint.size);
    if max_count == 0 || first_sequence >= size {
        return Ok(SalvageResponse { checkpoint, content: SalvageContent::None });
    }
    let prove_leaf = |sequence| {
        Ok((store.get_leaf(&bucket, sequence)?, prove_inclusion(sequence, size, |node| store.get_node(&bucket, node))?))
    };
    let leaves = (first_sequence..size).take(2).map(prove_leaf).collect::<Result<_, StorageError>>()?;
    Ok(SalvageResponse { checkpoint, content: SalvageContent::Lost(LostEntry(leaves)) })
}
