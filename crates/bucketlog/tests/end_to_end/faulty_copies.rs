//! Salvages from one intact primary, beside a faulty copy or a partial archive that is longer.

use std::collections::HashMap;
use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bucketlog::cluster::Signal;
use bucketlog_client::{
    Archive, Client, ClientConfig, Error, ExportOptions, ImportOptions, MemoryStore, Refusal, Saved,
};
use bucketlog_proof::decode;
use bucketlog_proof::salvage::{LostEntry, PendingResponse, SalvageContent, SalvageResponse};
use bucketlog_rpc::proto::Payload;
use bucketlog_rpc::proto::salvage_server::{Salvage, SalvageServer};
use bucketlog_rpc::provider::encode_refusal;
use bucketlog_rpc::{Connector, Routes, Stream, TlsIdentity, bind_listener, encode_bytes, serve};
use bucketlog_vault::Keys;
use futures::future::BoxFuture;
use serde_json::Value;
use tokio::net::TcpStream;
use tokio::runtime::{Builder, Runtime};
use tonic::{Request, Response, Status};

use crate::harness::{Owner, TestCluster, User, block_on, wait_until};
use crate::migration_sdk::create_client;

/// States the checkpoint of `last`, and returns no entry.
struct FaultyCopy {
    last: Saved,
    reports_loss: bool,
}

#[tonic::async_trait]
impl Salvage for FaultyCopy {
    async fn read(&self, request: Request<Payload>) -> Result<Response<Payload>, Status> {
        let Saved { sequence, header, checkpoint, proof } = self.last.clone();
        let (_, first_sequence, _): ([u8; 32], u64, u64) = decode(&request.get_ref().data).unwrap();
        let content = match self.reports_loss && first_sequence == sequence {
            true => SalvageContent::Lost(LostEntry(vec![(proof.to_leaf(&header), proof.path)])),
            false => SalvageContent::None,
        };
        let data = encode_bytes(&SalvageResponse { checkpoint: Some(checkpoint.into_signed()), content });
        Ok(Response::new(Payload { data }))
    }

    async fn read_pending(&self, _: Request<Payload>) -> Result<Response<Payload>, Status> {
        Ok(Response::new(Payload { data: encode_bytes(&PendingResponse::default()) }))
    }
}

/// Serves `copy` in place of the stopped `provider`, until the result is dropped.
fn serve_copy(cluster: &TestCluster, provider: &str, copy: FaultyCopy) -> Runtime {
    let node = cluster.cluster.get_node(provider).unwrap();
    let key = bucketlog::files::load_key(&node.config_file().with_file_name("node.key")).unwrap();
    let identity = TlsIdentity::new(&key, cluster.cluster.genesis().network_id());
    let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let listener = wait_until("the address is free", || runtime.block_on(async { bind_listener(node.address).ok() }));
    runtime.spawn(async move { serve(&listener, &identity, Routes::new(SalvageServer::new(copy))).await });
    runtime
}

/// Saves a blob, and kills the `running` primaries before they are likely to have stored its checkpoint.
fn append_and_kill(cluster: &TestCluster, phrase: &str, running: &[String]) -> Saved {
    let keys = Keys::derive(&phrase.parse().unwrap());
    let saved = block_on(async {
        let bucket = create_client(cluster).open_owned_bucket(keys.signing_key(), 0).await.unwrap();
        let saved = bucket.append("last").await.unwrap();
        running.iter().for_each(|provider| cluster.cluster.signal_node(provider, Signal::KILL).unwrap());
        saved
    });
    running.iter().for_each(|provider| cluster.kill_node(provider));
    saved
}

fn start_lone_primary(cluster: &TestCluster, user: &User, provider: &str) {
    cluster.cluster.spawn_node(provider).unwrap();
    let arguments = ["export", provider, "--salvage", "--allow-missing"];
    wait_until("the primary answers", || user.run_command(&arguments, b"").status.success().then_some(()));
}

fn salvage_bucket(user: &User, file: &str) -> Value {
    user.get_json(&["export", file, "--salvage", "--allow-missing"]);
    user.get_json(&["verify", file])
}

/// Leaves only the first primary running, with one entry of three. `two.partial` has two.
fn create_lagging_copy(cluster: &TestCluster) -> (Owner, Saved) {
    let owner = cluster.create_owner();
    let Owner { user, phrase, primaries } = &owner;
    user.append_blob(b"first");
    user.get_json(&["audit", "--full"]);
    block_on(cluster.cluster.stop_node(&primaries[0])).unwrap();
    user.append_blob(b"second");
    user.get_json(&["export", "two.partial"]);
    let last = append_and_kill(cluster, phrase, &primaries[1..]);
    start_lone_primary(cluster, user, &primaries[0]);
    (owner, last)
}

#[test]
fn copy_that_withholds_the_entries_of_its_checkpoint_does_not_block_a_salvage() {
    let cluster = TestCluster::start_minimal();
    let (Owner { user, primaries, .. }, last) = create_lagging_copy(&cluster);
    let _server = serve_copy(&cluster, &primaries[1], FaultyCopy { last, reports_loss: false });
    user.assert_failure(&["export", "rest", "--salvage"], b"", 4, "entr");
    assert_eq!(salvage_bucket(&user, "rest")["missing_count"], 2);
    assert_eq!(user.get_stdout(&["read", "0", "--archive", "rest"], b""), b"first");
    assert_eq!(salvage_bucket(&user, "two")["missing_count"], 2);
}

#[test]
fn longer_partial_archive_is_kept_and_does_not_block_a_salvage() {
    let cluster = TestCluster::start_minimal();
    let user = create_lagging_copy(&cluster).0.user;
    user.assert_failure(&["export", "two", "--salvage"], b"", 4, "partial archive");
    let expected = fs::read(user.get_path("two.partial")).unwrap();
    assert_eq!(salvage_bucket(&user, "two")["missing_count"], 2);
    assert_eq!(user.get_stdout(&["read", "0", "--archive", "two"], b""), b"first");
    assert_eq!(fs::read(user.get_path("two.partial")).unwrap(), expected);
}

#[test]
fn proposal_of_an_intact_primary_replaces_an_entry_that_another_copy_has_lost() {
    let cluster = TestCluster::start_minimal();
    let Owner { user, phrase, primaries } = cluster.create_owner();
    user.append_blob(b"first");
    user.get_json(&["audit", "--full"]);
    // The first checkpoint is now durable on every primary.
    primaries.iter().for_each(|primary| block_on(cluster.cluster.stop_node(primary)).unwrap());
    cluster.start_all();
    let last = append_and_kill(&cluster, &phrase, &primaries);
    let has_last_write = |index: &usize| {
        start_lone_primary(&cluster, &user, &primaries[*index]);
        let copy = FaultyCopy { last: last.clone(), reports_loss: true };
        let _server = serve_copy(&cluster, &primaries[(index + 1) % 3], copy);
        let summary = salvage_bucket(&user, &index.to_string());
        cluster.kill_node(&primaries[*index]);
        summary["size"] == 2 && summary["lost_count"] == 0
    };
    let count = (0..3).filter(has_last_write).count();
    assert!(count >= 2, "two primaries signed for the write, and {count} yield it");
}

/// Answers a salvage with the checkpoint of `last`, or without it as a provider does that still indexes its copy.
struct RecoveringCopy {
    last: Option<Saved>,
    has_answered: Arc<AtomicBool>,
}

#[tonic::async_trait]
impl Salvage for RecoveringCopy {
    async fn read(&self, request: Request<Payload>) -> Result<Response<Payload>, Status> {
        let last = self.last.clone().ok_or_else(|| encode_refusal(Refusal::CatchingUp))?;
        self.has_answered.store(true, Ordering::SeqCst);
        FaultyCopy { last, reports_loss: false }.read(request).await
    }

    async fn read_pending(&self, _: Request<Payload>) -> Result<Response<Payload>, Status> {
        Ok(Response::new(Payload { data: encode_bytes(&PendingResponse::default()) }))
    }
}

/// Maps a primary's address to that of its [`RecoveringCopy`], until that copy has answered with a checkpoint.
#[derive(Debug, Default)]
struct RecoveryConnector(HashMap<String, (String, Arc<AtomicBool>)>);

impl Connector for RecoveryConnector {
    fn open_stream<'a>(&'a self, address: &'a str) -> BoxFuture<'a, std::io::Result<Stream>> {
        let copy = self.0.get(address).filter(|(_, has_answered)| !has_answered.load(Ordering::SeqCst));
        let address = copy.map_or(address, |(copy_address, _)| copy_address);
        Box::pin(async move { TcpStream::connect(address).await.map(Stream::from) })
    }
}

/// Returns a client for which the first of `primaries` recovers just after it has stated `last`, and the others never do.
fn create_client_during_recovery(cluster: &TestCluster, primaries: &[String], last: &Saved) -> Client {
    let (genesis, mut connector) = (cluster.cluster.genesis().clone(), RecoveryConnector::default());
    for (index, provider) in primaries.iter().enumerate() {
        let node = cluster.cluster.get_node(provider).unwrap();
        let key = bucketlog::files::load_key(&node.config_file().with_file_name("node.key")).unwrap();
        let identity = TlsIdentity::new(&key, genesis.network_id());
        let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
        let copy = RecoveringCopy { last: (index == 0).then(|| last.clone()), has_answered: Arc::default() };
        let route = (listener.local_addr().unwrap().to_string(), copy.has_answered.clone());
        connector.0.insert(node.address.to_string(), route);
        tokio::spawn(async move { serve(&listener, &identity, Routes::new(SalvageServer::new(copy))).await });
    }
    let config = ClientConfig { connector: Arc::new(connector), ..Default::default() };
    Client::new(genesis, config, Arc::new(MemoryStore::default())).unwrap()
}

#[test]
fn primary_that_recovers_after_stating_its_checkpoint_does_not_confirm_that_checkpoint() {
    let cluster = TestCluster::start_minimal();
    let Owner { user, phrase, primaries } = cluster.create_owner();
    let keys = Keys::derive(&phrase.parse().unwrap());
    let owner = keys.signing_key();
    block_on(async {
        let bucket = create_client(&cluster).open_owned_bucket(owner, 0).await.unwrap();
        let first = bucket.append("first").await.unwrap();
        user.get_json(&["export", "archive"]);
        fs::copy(user.get_path("archive"), user.get_path("rest.partial")).unwrap();
        bucket.append("second").await.unwrap();
        bucket.pin_provider(primaries[0].parse().unwrap()).unwrap().read(1).await.unwrap();

        let salvage = async {
            let client = create_client_during_recovery(&cluster, &primaries, &first);
            let options = ExportOptions { is_salvage: true, ..Default::default() };
            let bucket = client.open_owned_bucket(owner, 0).await.unwrap();
            bucket.export_archive(&user.get_path("rest"), options, |_| ()).await.map(|summary| summary.checkpoint.size)
        };
        let import = async {
            let client = create_client_during_recovery(&cluster, &primaries, &first);
            let archive = Archive::open(&user.get_path("archive")).unwrap();
            client.plan_import(&archive, owner, ImportOptions::default()).await.map(|plan| plan.entry_count)
        };
        let results = futures::join!(salvage, import);
        assert!(matches!(results, (Err(Error::Unavailable(_)), Err(Error::Unavailable(_)))), "{results:?}");
    });
}
