//! A salvage from providers that refuse some of its requests.

use bucketlog_client::{Error, ExportOptions};
use bucketlog_proof::salvage::{PendingResponse, SalvageContent, SalvageResponse};
use bucketlog_proof::{SigningKey, decode};
use bucketlog_protocol::api::{FetchRequest, FetchResponse, Refusal, read_range};
use bucketlog_rpc::proto::Payload;
use bucketlog_rpc::proto::salvage_server::{Salvage, SalvageServer};
use bucketlog_rpc::provider::encode_refusal;
use bucketlog_rpc::{Routes, TlsIdentity, bind_listener, encode_bytes, serve};
use bucketlog_store::{Store, StoreConfig};
use tonic::{Request, Response, Status};

use crate::cluster::Cluster;
use crate::sdk::create_client;

/// Serves a stored log, and no proposal.
struct StoredCopyService(Store);

#[tonic::async_trait]
impl Salvage for StoredCopyService {
    async fn read(&self, request: Request<Payload>) -> Result<Response<Payload>, Status> {
        let FetchRequest { bucket, first_sequence, max_count } = decode(&request.get_ref().data).unwrap();
        let FetchResponse { checkpoint, range } = read_range(&self.0, &bucket, first_sequence, max_count).unwrap();
        let content = range.map_or(SalvageContent::None, SalvageContent::Range);
        Ok(Response::new(Payload { data: encode_bytes(&SalvageResponse { checkpoint, content }) }))
    }

    async fn read_pending(&self, _: Request<Payload>) -> Result<Response<Payload>, Status> {
        Ok(Response::new(Payload { data: encode_bytes(&PendingResponse::default()) }))
    }
}

/// Serves the copy of the stopped provider `index`, but no ordinary reads.
fn spawn_stored_copy_service(cluster: &Cluster, index: usize) {
    let (config, key, network) = (&cluster.configs[index], &cluster.keys[index], cluster.genesis.network_id());
    let store = Store::open(StoreConfig::new(&config.data_directory, network, key.public_key())).unwrap();
    let (listener, identity) = (bind_listener(config.listen_address).unwrap(), TlsIdentity::new(key, network));
    let routes = Routes::new(SalvageServer::new(StoredCopyService(store)));
    tokio::spawn(async move { serve(&listener, &identity, routes).await });
}

/// Still indexes a truncated log.
struct IndexingService;

#[tonic::async_trait]
impl Salvage for IndexingService {
    async fn read(&self, _: Request<Payload>) -> Result<Response<Payload>, Status> {
        Err(encode_refusal(Refusal::CatchingUp))
    }

    async fn read_pending(&self, request: Request<Payload>) -> Result<Response<Payload>, Status> {
        self.read(request).await
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn copy_that_is_being_indexed_is_skipped_only_if_entries_may_be_lost() {
    let mut cluster = Cluster::start().await;
    let (client, primaries) = (create_client(&cluster), cluster.get_primaries());
    let bucket = client.create_bucket(&SigningKey::generate(), 0, Some(primaries)).await.unwrap();
    bucket.append("saved").await.unwrap();
    cluster.wait_for_metric(1, "entries", 1).await;
    cluster.stop_provider(0);
    let (config, identity) = (&cluster.configs[0], TlsIdentity::new(&cluster.keys[0], cluster.genesis.network_id()));
    let (listener, path) =
        (bind_listener(config.listen_address).unwrap(), config.data_directory.with_file_name("archive"));
    tokio::spawn(async move { serve(&listener, &identity, Routes::new(SalvageServer::new(IndexingService))).await });
    let options = ExportOptions { is_salvage: true, ..Default::default() };
    // An intact primary and the ledger show that no entry is lost.
    assert_eq!(bucket.export_archive(&path, options, |_| ()).await.unwrap().checkpoint.size, 1);
    std::fs::remove_file(&path).unwrap();
    (1..3).for_each(|index| cluster.stop_provider(index));
    spawn_stored_copy_service(&cluster, 1);
    let result = bucket.export_archive(&path, options, |_| ()).await;
    assert!(matches!(result, Err(Error::Unavailable(_))) && !path.exists(), "{result:?}");
    let options = ExportOptions { allows_lost_entries: true, ..options };
    assert_eq!(bucket.export_archive(&path, options, |_| ()).await.unwrap().checkpoint.size, 1);
}
