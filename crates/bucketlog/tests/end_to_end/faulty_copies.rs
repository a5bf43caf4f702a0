//! Salvages from one intact primary, beside a faulty copy or a partial archive that is longer.

use std::fs;

use bucketlog::cluster::Signal;
use bucketlog_client::Saved;
use bucketlog_proof::decode;
use bucketlog_proof::salvage::{LostEntry, PendingResponse, SalvageContent, SalvageResponse};
use bucketlog_rpc::proto::Payload;
use bucketlog_rpc::proto::salvage_server::{Salvage, SalvageServer};
use bucketlog_rpc::{Routes, TlsIdentity, bind_listener, encode_bytes, serve};
use bucketlog_vault::Keys;
use serde_json::Value;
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
