//! Receipt disputes against real processes.

use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::Duration;

use bucketlog::cluster::{ClusterOptions, Role, Signal};
use bucketlog_client::{Bucket, Client, ClientConfig, MemoryStore, generate_write_id};
use bucketlog_proof::dispute::{
    DismissalReason, Dispute, DisputeOperation, DisputeRecord, MAX_DISPUTES_PER_TRANSACTION,
};
use bucketlog_proof::limits::RECEIPT_DEADLINE_MS;
use bucketlog_proof::market::{Plan, Purchase};
use bucketlog_proof::{
    BucketId, Credits, Operation, Primaries, PublicKey, Record, SigningKey, Transaction, WindowConfig,
};
use bucketlog_protocol::leader::rank_primaries;
use bucketlog_rpc::ledger::Outcome;
use tokio::runtime::Runtime;

use crate::harness::{TestCluster, wait_until};

const QUOTA_BYTES: usize = 1 << 20;

/// One window covers all time, so a bucket's leader never changes.
const WINDOW: WindowConfig = WindowConfig { length_ms: NonZeroU64::MAX, is_aligned: true };

/// Returns a key whose first bucket is led by its first primary. A client then reaches that one first when the others
/// are paused, and does not spend its timeout on them.
fn generate_owner() -> SigningKey {
    let primaries = Primaries([0, 1, 2].map(|index| PublicKey([index; 32])));
    let get_leader =
        |key: &SigningKey| rank_primaries(&WINDOW, &BucketId::derive(&key.public_key(), 0), &primaries, 0)[0];
    std::iter::repeat_with(SigningKey::generate).find(|key| get_leader(key) == primaries.0[0]).unwrap()
}

fn start_cluster(provider_count: usize) -> TestCluster {
    let mut options =
        ClusterOptions { provider_count, ledger_node_count: 1, window: WINDOW, ..ClusterOptions::default() };
    options.market.initial_plan.quota_bytes = QUOTA_BYTES as u64;
    TestCluster::start_with(options)
}

/// A cluster, an SDK client and one bucket.
struct Fixture {
    cluster: TestCluster,
    client: Client,
    owner: SigningKey,
    bucket: Bucket,
    runtime: Runtime,
}

impl Fixture {
    fn start(provider_count: usize) -> Self {
        let (cluster, owner) = (start_cluster(provider_count), generate_owner());
        let runtime = Runtime::new().unwrap();
        let (client, bucket) = runtime.block_on(async {
            let timeout = Duration::from_secs(60);
            let config = ClientConfig { append_timeout: timeout, read_timeout: timeout, ..ClientConfig::default() };
            let client =
                Client::new(cluster.cluster.genesis().clone(), config, Arc::new(MemoryStore::default())).unwrap();
            let bucket = client.create_bucket(&owner, 0, None).await.unwrap();
            (client, bucket)
        });
        Self { cluster, client, owner, bucket, runtime }
    }

    /// Saves entries, and returns `count` receipts.
    fn collect_honored_receipts(&self, count: usize) -> Vec<Dispute> {
        self.runtime.block_on(async {
            let mut disputes = Vec::new();
            while disputes.len() < count {
                let blobs = (disputes.len()..count).map(|_| (generate_write_id(), "blob".into())).collect();
                let mut appends = Vec::new();
                for entry in self.bucket.sign_blobs(blobs).unwrap() {
                    appends.push((entry.entry.header.clone(), self.bucket.submit(entry).await.unwrap()));
                }
                for (entry, mut pending) in appends {
                    disputes.extend(pending.wait_for_receipt().await.map(|receipt| Dispute { entry, receipt }));
                    pending.await.unwrap();
                }
            }
            disputes
        })
    }

    /// Returns a receipt for an entry of `writer`'s that only the receipt's signer has. All primaries are down on return.
    fn collect_isolated_receipt(&self, writer: &SigningKey) -> Dispute {
        let names = self.bucket.record().primaries.0.map(|primary| primary.to_string());
        // This returns once the primary knows the bucket and has finished its latest round.
        let running = self.bucket.pin_provider(self.bucket.record().primaries.0[0]).unwrap();
        self.runtime.block_on(running.read_latest()).unwrap();
        names[1..].iter().for_each(|name| self.cluster.pause_node(name));
        let dispute = self.runtime.block_on(async {
            // Dropping this client ends its retries.
            let client =
                Client::new(self.client.genesis().clone(), ClientConfig::default(), Arc::new(MemoryStore::default()))
                    .unwrap();
            let bucket = client.attach_bucket(self.bucket.record(), writer.clone(), None);
            let entry = bucket.sign_blob(generate_write_id(), vec![0; 1000].into()).unwrap();
            let header = entry.entry.header.clone();
            let receipt = bucket.submit(entry).await.unwrap().wait_for_receipt().await;
            Dispute { entry: header, receipt: receipt.expect("the running primary acknowledges the entry") }
        });
        names.iter().for_each(|name| self.cluster.kill_node(name));
        dispute
    }

    fn start_node(&self, name: &str) {
        self.runtime.block_on(self.cluster.cluster.start_node(name)).unwrap();
    }

    fn open_disputes(&self, disputes: &[Dispute]) {
        for batch in disputes.chunks(MAX_DISPUTES_PER_TRANSACTION) {
            let operation = Operation::Dispute(DisputeOperation::Open(batch.to_vec()));
            let transaction = Transaction::sign(operation, &SigningKey::generate(), self.client.network_id());
            let outcome = self.runtime.block_on(self.client.ledger().submit(&transaction));
            assert_eq!(outcome, Ok(Outcome::Items(vec![Ok(()); batch.len()])));
        }
    }

    fn wait_for_closure(&self, dispute: &Dispute) -> Record {
        wait_until("the dispute is closed", || {
            let record = self
                .runtime
                .block_on(self.client.ledger().prove_case(dispute.to_disputed_entry().id()))
                .unwrap()?
                .record;
            (!matches!(record, Record::Dispute(DisputeRecord::Opened(_)))).then_some(record)
        })
    }

    fn assert_dismissed(&self, disputes: &[Dispute], expected: DismissalReason) {
        for dispute in disputes {
            let dismissal = DisputeRecord::Dismissed { case: dispute.to_disputed_entry().id(), reason: expected };
            assert_eq!(self.wait_for_closure(dispute), Record::Dispute(dismissal));
        }
    }
}

#[test]
fn lapsed_receipt_becomes_evidence_that_a_third_party_verifies_offline() {
    let cluster = start_cluster(3);
    let user = cluster.create_user();
    let created = user.get_json(&["init"]);
    let bucket = serde_json::from_value(created["bucket"].clone()).unwrap();
    let primaries = serde_json::from_value(created["providers"].clone()).unwrap();
    let primaries = rank_primaries(&WINDOW, &bucket, &primaries, 0).map(|primary| primary.to_string());
    user.append_blob(b"before");
    assert_eq!(user.get_json(&["dispute"])["evidence"], serde_json::json!([]));
    // The running primary can propose only once it has finished that round, which two others may have saved.
    user.get_stdout(&["read", "0", "--provider", &primaries[0]], b"");
    primaries[1..].iter().for_each(|name| cluster.pause_node(name));
    user.assert_failure(&["append", "-", "--timeout", "4s"], b"acknowledged", 4, "not confirmed");
    assert_eq!(user.get_json(&["receipts", "--timeout", "1s"])["receipts"][0]["provider"], primaries[0].as_str());

    let result = user.get_json(&["dispute", "--evidence-dir", "evidence"]);
    let [evidence] = &result["evidence"].as_array().unwrap()[..] else { panic!("expected one file: {result}") };
    assert_eq!(user.get_json(&["receipts"])["receipts"], serde_json::json!([]));
    let download_evidence = || {
        let page = cluster.fetch_page("ledger-0", "/verdicts");
        let path = page.split('"').find(|part| part.ends_with("/evidence"))?;
        Some(cluster.fetch_page("ledger-0", path))
    };
    let downloaded = crate::harness::wait_until("the explorer lists the verdict", download_evidence);
    cluster.kill_all();
    let text = std::fs::read_to_string(user.get_path(evidence["file"].as_str().unwrap())).unwrap();
    let third_party = cluster.create_user();
    let summary = String::from_utf8(third_party.get_stdout(&["verify", "-"], text.as_bytes())).unwrap();
    assert!(summary.contains(&format!("Provider {} did not honor a receipt", primaries[0])), "{summary}");
    assert_eq!(third_party.get_stdout(&["verify", "-"], downloaded.as_bytes()), summary.as_bytes());
    assert!(summary.contains("was offline") && summary.contains("charged the provider nothing"), "{summary}");
    third_party.assert_failure(
        &["verify", "-"],
        text.replace("\"peer_offline\"", "null").as_bytes(),
        3,
        "root mismatch",
    );
}

#[test]
fn flood_of_disputes_of_honored_receipts_is_answered_even_without_the_accused() {
    let fixture = Fixture::start(3);
    let disputes = fixture.collect_honored_receipts(1_000);
    let (first, second) = disputes.split_at(900);
    fixture.open_disputes(first);
    fixture.assert_dismissed(first, DismissalReason::Saved);
    fixture.cluster.kill_node(&second[0].receipt.proposal.proposer.to_string());
    fixture.open_disputes(second);
    fixture.assert_dismissed(second, DismissalReason::Saved);
}

#[test]
fn receipt_that_was_honored_during_a_ledger_outage_is_not_blamed() {
    let fixture = Fixture::start(3);
    fixture.collect_honored_receipts(1);
    fixture.cluster.cluster.get_nodes(Role::Ledger).for_each(|node| fixture.cluster.kill_node(&node.name));
    let disputes = fixture.collect_honored_receipts(1);
    std::thread::sleep(Duration::from_millis(RECEIPT_DEADLINE_MS + 1_000));
    fixture.cluster.start_all();
    fixture.open_disputes(&disputes);
    fixture.assert_dismissed(&disputes, DismissalReason::Saved);
}

#[test]
fn revoked_writers_dispute_after_a_migration_counts_against_nobody() {
    let fixture = Fixture::start(6);
    let (writer, former) = (SigningKey::generate(), fixture.bucket.record().primaries.0);
    fixture.runtime.block_on(fixture.bucket.grant_writer(writer.public_key())).unwrap();
    let disputes = [fixture.collect_isolated_receipt(&writer)];
    former[1..].iter().for_each(|primary| fixture.start_node(&primary.to_string()));
    fixture.runtime.block_on(async {
        fixture.bucket.revoke_key(writer.public_key()).await.unwrap();
        fixture.bucket.append(vec![1]).await.unwrap();
        let providers = fixture.client.list_listings().await.unwrap().into_iter().map(|listing| listing.id());
        let others = Vec::from_iter(providers.filter(|provider| !former.contains(provider)));
        fixture.bucket.request_migration(Primaries(others.try_into().unwrap())).await.unwrap();
    });
    let get_entry = || fixture.runtime.block_on(fixture.client.ledger().get_bucket(fixture.bucket.id())).unwrap();
    wait_until("the new epoch is active", || get_entry().filter(|entry| entry.record.epoch > 0));
    former[1..].iter().for_each(|primary| fixture.cluster.kill_node(&primary.to_string()));
    fixture.open_disputes(&disputes);
    let record = fixture.wait_for_closure(&disputes[0]);
    assert!(matches!(&record, Record::Verdict(verdict) if verdict.get_cause().is_none()), "{record:?}");
}

#[test]
fn withdrawal_keeps_a_returning_primary_from_saving_the_entry_and_dismisses_its_dispute() {
    let fixture = Fixture::start(3);
    let dispute = fixture.collect_isolated_receipt(&fixture.owner);
    let (bucket, primaries) = (&fixture.bucket, fixture.bucket.record().primaries.0);
    primaries[1..].iter().for_each(|primary| fixture.start_node(&primary.to_string()));
    fixture.runtime.block_on(bucket.withdraw_write(dispute.entry.write_id)).unwrap();
    fixture.cluster.start_all();
    // The returned primary's queue is in order, so it would propose the withdrawn entry first.
    let saved = fixture.runtime.block_on(bucket.pin_provider(primaries[0]).unwrap().append("later")).unwrap();
    assert_eq!((saved.sequence, saved.checkpoint.checkpoint().size), (1, 2));
    fixture.open_disputes(std::slice::from_ref(&dispute));
    fixture.assert_dismissed(&[dispute], DismissalReason::Invalid);
}

#[test]
fn revocation_300_rounds_after_a_receipt_dismisses_its_dispute() {
    let fixture = Fixture::start(3);
    let writer = SigningKey::generate();
    fixture.runtime.block_on(fixture.bucket.grant_writer(writer.public_key())).unwrap();
    let disputes = [fixture.collect_isolated_receipt(&writer)];
    fixture.bucket.record().primaries.0[1..].iter().for_each(|primary| fixture.start_node(&primary.to_string()));
    (0..300).for_each(|_| _ = fixture.runtime.block_on(fixture.bucket.append(vec![1])).unwrap());
    fixture.runtime.block_on(fixture.bucket.revoke_key(writer.public_key())).unwrap();
    fixture.open_disputes(&disputes);
    fixture.assert_dismissed(&disputes, DismissalReason::Invalid);
}

#[test]
fn schedule_11_write_loses_against_a_revocation_and_is_disputed() {
    let fixture = Fixture::start(3);
    let writer = SigningKey::generate();
    fixture.runtime.block_on(fixture.bucket.grant_writer(writer.public_key())).unwrap();
    let disputes = [fixture.collect_isolated_receipt(&writer)];
    fixture.bucket.record().primaries.0[1..].iter().for_each(|primary| fixture.start_node(&primary.to_string()));
    fixture.runtime.block_on(fixture.bucket.revoke_key(writer.public_key())).unwrap();
    fixture.cluster.start_all();
    fixture.open_disputes(&disputes);
    fixture.assert_dismissed(&disputes, DismissalReason::Invalid);
}

#[test]
fn schedule_11_write_loses_the_last_of_the_quota_and_is_disputed_after_a_purchase() {
    let fixture = Fixture::start(3);
    let disputes = [fixture.collect_isolated_receipt(&fixture.owner)];
    fixture.bucket.record().primaries.0[1..].iter().for_each(|primary| fixture.start_node(&primary.to_string()));
    fixture.runtime.block_on(fixture.bucket.append(vec![0; QUOTA_BYTES - 1])).unwrap();
    fixture.cluster.start_all();
    let signer = fixture.bucket.pin_provider(disputes[0].receipt.proposal.proposer).unwrap();
    fixture.runtime.block_on(signer.read(0)).unwrap();
    wait_until("the receipt's signer has dropped the entry", || {
        let metrics = fixture.cluster.fetch_page(&disputes[0].receipt.proposal.proposer.to_string(), "/metrics");
        metrics.contains("pending_buckets 0\n").then_some(())
    });
    let plan = fixture.client.genesis().market.initial_plan;
    let purchase = Purchase {
        buckets: vec![fixture.bucket.id()],
        min_plan: Plan { quota_bytes: 2 * plan.quota_bytes, ..plan },
        min_paid_until_ms: 0,
        max_cost: Credits::from_whole(1000),
    };
    fixture.runtime.block_on(fixture.client.fund_buckets(&fixture.owner, &purchase)).unwrap();
    fixture.open_disputes(&disputes);
    fixture.assert_dismissed(&disputes, DismissalReason::Invalid);
}

#[test]
fn schedule_10_old_receipt_is_disputed_after_its_signer_was_released() {
    let fixture = Fixture::start(6);
    let disputes = fixture.collect_honored_receipts(10);
    let former = fixture.bucket.record().primaries.0;
    let providers = fixture.runtime.block_on(fixture.client.ledger().list_providers()).unwrap();
    let others: Vec<_> = providers.iter().map(|record| record.provider).filter(|id| !former.contains(id)).collect();
    // The new primaries' anchors then all miss the receipts' deadline.
    std::thread::sleep(Duration::from_millis(RECEIPT_DEADLINE_MS));
    fixture.runtime.block_on(fixture.bucket.migrate(Primaries(others.try_into().unwrap()), |_| ())).unwrap();
    wait_until("the former primaries are released", || {
        let entry = fixture.runtime.block_on(fixture.client.ledger().get_bucket(fixture.bucket.id())).unwrap()?;
        (entry.migration.retained_count == 0).then_some(())
    });
    fixture.open_disputes(&disputes);
    fixture.assert_dismissed(&disputes, DismissalReason::Saved);
}

#[test]
fn late_save_yields_evidence_although_its_signer_was_wiped_or_the_bucket_migrated() {
    let check_late_save = |is_wiped: bool| {
        let fixture = Fixture::start(if is_wiped { 3 } else { 4 });
        let (bucket, primaries) = (&fixture.bucket, fixture.bucket.record().primaries.0);
        let [signer, peers @ ..] = primaries.map(|primary| primary.to_string());
        fixture.runtime.block_on(bucket.pin_provider(primaries[0]).unwrap().read_latest()).unwrap();
        peers.iter().for_each(|name| fixture.cluster.pause_node(name));
        let entry = bucket.sign_blob(generate_write_id(), "late".into()).unwrap();
        let receipt = fixture.runtime.block_on(async {
            // Dropping this client ends its retries and its own dispute.
            let (genesis, store) = (fixture.client.genesis().clone(), Arc::new(MemoryStore::default()));
            let client = Client::new(genesis, ClientConfig::default(), store).unwrap();
            let bucket = client.attach_bucket(bucket.record(), fixture.owner.clone(), None);
            bucket.submit(entry.clone()).await.unwrap().wait_for_receipt().await.unwrap()
        });
        std::thread::sleep(Duration::from_millis(RECEIPT_DEADLINE_MS + 5_000));
        if is_wiped {
            fixture.cluster.kill_node(&signer);
            std::fs::remove_dir_all(fixture.cluster.cluster.get_node(&signer).unwrap().data_directory()).unwrap();
            fixture.cluster.waive_disk_consent(&signer);
        }
        peers.iter().for_each(|name| fixture.cluster.cluster.signal_node(name, Signal::CONT).unwrap());
        fixture.cluster.start_all();
        let dispute = Dispute { entry: entry.entry.header.clone(), receipt };
        fixture.runtime.block_on(async { bucket.submit(entry).await.unwrap().await.unwrap() });
        if !is_wiped {
            let providers = fixture.runtime.block_on(fixture.client.ledger().list_providers()).unwrap();
            let other = providers.iter().map(|record| record.provider).find(|id| !primaries.contains(id)).unwrap();
            fixture.runtime.block_on(bucket.migrate(Primaries([other, primaries[1], primaries[2]]), |_| ())).unwrap();
        }
        fixture.open_disputes(std::slice::from_ref(&dispute));
        let record = fixture.wait_for_closure(&dispute);
        assert!(matches!(&record, Record::Verdict(verdict) if verdict.get_cause().is_none()), "{record:?}");
        let listings = fixture.runtime.block_on(fixture.client.list_listings()).unwrap();
        assert!(listings.iter().all(|listing| listing.track_record.verdict_count == 0));
    };
    std::thread::scope(|scope| _ = [true, false].map(|is_wiped| scope.spawn(move || check_late_save(is_wiped))));
}

#[test]
fn append_that_is_saved_late_yields_evidence_in_a_later_process_after_a_migration() {
    let cluster = start_cluster(4);
    let user = cluster.create_user();
    let created = user.get_json(&["init"]);
    let bucket = serde_json::from_value(created["bucket"].clone()).unwrap();
    let primaries = serde_json::from_value(created["providers"].clone()).unwrap();
    let [leader, peers @ ..] = rank_primaries(&WINDOW, &bucket, &primaries, 0).map(|primary| primary.to_string());
    user.append_blob(b"before");
    user.get_stdout(&["read", "0", "--provider", &leader], b"");
    peers.iter().for_each(|name| cluster.pause_node(name));
    std::thread::scope(|scope| {
        scope.spawn(|| user.append_blob(b"late"));
        std::thread::sleep(Duration::from_millis(RECEIPT_DEADLINE_MS + 8_000));
        peers.iter().for_each(|name| cluster.cluster.signal_node(name, Signal::CONT).unwrap());
    });
    let other = cluster.cluster.get_nodes(Role::Provider).find(|node| !primaries.0.contains(&node.id)).unwrap();
    user.get_json(&["migrate", "--to", &format!("{},{}", other.id, peers.join(","))]);
    let result = user.get_json(&["dispute", "--evidence-dir", "evidence"]);
    let [evidence] = &result["evidence"].as_array().unwrap()[..] else { panic!("expected one file: {result}") };
    assert_eq!(evidence["provider"], leader);
}

#[test]
fn restarted_client_disputes_its_lapsed_receipt_without_being_asked() {
    let fixture = Fixture::start(3);
    let (owner, store) = (generate_owner(), Arc::new(MemoryStore::default()));
    let primaries = fixture.bucket.record().primaries;
    let create_client =
        || Client::new(fixture.client.genesis().clone(), ClientConfig::default(), store.clone()).unwrap();
    let file = fixture.runtime.block_on(async {
        let bucket = create_client().create_bucket(&owner, 0, Some(primaries)).await.unwrap();
        bucket.append("before").await.unwrap();
        // The running primary can propose only once it has finished that round, which two others may have saved.
        bucket.pin_provider(primaries.0[0]).unwrap().read(0).await.unwrap();
        primaries.0[1..].iter().for_each(|primary| fixture.cluster.pause_node(&primary.to_string()));
        let entry = bucket.sign_blob(generate_write_id(), "acknowledged".into()).unwrap();
        assert!(bucket.submit(entry).await.unwrap().wait_for_receipt().await.is_some());
        drop(bucket);

        let (client, (sender, mut receiver)) = (create_client(), tokio::sync::mpsc::unbounded_channel());
        client.set_evidence_handler(move |file| sender.send(file).unwrap());
        let _bucket = client.open_owned_bucket(&owner, 0).await.unwrap();
        tokio::time::timeout(Duration::from_secs(120), receiver.recv()).await.unwrap().unwrap()
    });
    assert_eq!(file.verify(fixture.client.genesis()).unwrap().provider.unwrap(), primaries.0[0]);
}
