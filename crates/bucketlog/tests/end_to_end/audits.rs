//! `audit`, auditors, and the evidence of a failed audit.

use std::fs;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::Duration;

use bucketlog::cluster::{ClusterOptions, Signal};
use bucketlog_client::{Client, ClientConfig, MemoryStore};
use bucketlog_proof::audit::{AuditOperation, ByteRange, ChallengeRequest};
use bucketlog_proof::market::Cause;
use bucketlog_proof::{Credits, Deletion, EntryKind, Operation, Record, SigningKey, Transaction};
use serde_json::{Value, json};

use crate::harness::{LONG_TIMEOUT, Owner, TestCluster, block_on, generate_bytes, list_files, wait_until};

fn list_results(summary: &Value, key: &str) -> Vec<Value> {
    summary["providers"].as_array().unwrap().iter().map(|provider| provider[key].clone()).collect()
}

/// Empties the provider's cache of recent writes, which would hide damage to its disk.
fn restart_provider(cluster: &TestCluster, name: &str) {
    block_on(cluster.cluster.stop_node(name)).unwrap();
    block_on(cluster.cluster.start_node(name)).unwrap();
}

/// Overwrites a part of the only blob of provider `name`, which has 1 MiB. Call [`restart_provider`] first.
fn damage_large_blob(cluster: &TestCluster, name: &str) {
    let node = cluster.cluster.get_node(name).unwrap();
    // The blob is most of the journal, so it contains this offset.
    let is_long = |path: &_| fs::metadata(path).unwrap().len() > 1 << 20;
    let segment = wait_until("the blob is on disk", || {
        list_files(&node.data_directory().join("journal")).into_iter().find(is_long)
    });
    assert_ne!(fs::read(&segment).unwrap()[600_000..600_064], [0; 64]);
    fs::File::options().write(true).open(segment).unwrap().write_all_at(&[0; 64], 600_000).unwrap();
}

/// Changes one byte of each copy of `blob` in the journal of provider `name`.
fn damage_blob(cluster: &TestCluster, name: &str, blob: &[u8]) {
    let mut copy_count = 0;
    for path in list_files(&cluster.cluster.get_node(name).unwrap().data_directory().join("journal")) {
        for offset in memchr::memmem::find_iter(&fs::read(&path).unwrap(), blob) {
            fs::File::options().write(true).open(&path).unwrap().write_all_at(&[!blob[5]], offset as u64 + 5).unwrap();
            copy_count += 1;
        }
    }
    assert!(copy_count > 0, "the journal lacks the blob");
}

pub fn create_client(cluster: &TestCluster) -> Client {
    let config = ClientConfig { append_timeout: LONG_TIMEOUT, read_timeout: LONG_TIMEOUT, ..ClientConfig::default() };
    Client::new(cluster.cluster.genesis().clone(), config, Arc::new(MemoryStore::default())).unwrap()
}

#[test]
fn owner_and_auditor_audit_and_the_auditor_cannot_decrypt_or_write() {
    let cluster = TestCluster::start_minimal();
    let Owner { user, primaries, .. } = cluster.create_owner();
    assert_eq!(user.get_json(&["status"])["last_audit"], Value::Null);
    assert_eq!(list_results(&user.get_json(&["audit"]), "passed"), [true; 3]);
    for length in [0, 5000, 300_000] {
        user.append_blob(&generate_bytes(length));
    }
    let summary = user.get_json(&["audit"]);
    assert_eq!(list_results(&summary, "id"), primaries);
    assert_eq!(list_results(&summary, "verified_count"), [512; 3]);
    assert_eq!(user.get_json(&["status"])["last_audit"], summary);

    let auditor = cluster.create_user();
    let (key, bucket) = (auditor.get_json(&["key"])["key"].clone(), summary["bucket"].as_str().unwrap());
    auditor.assert_failure(&["audit", "--bucket", bucket], b"", 1, "not authorized");
    let grant = user.get_json(&["grant", key.as_str().unwrap(), "--auditor"]);
    assert_eq!(grant, json!({ "sequence": 3, "bucket": bucket }));
    assert_eq!(list_results(&auditor.get_json(&["audit", "--bucket", bucket, "--full"]), "verified_count"), [4; 3]);
    assert_eq!(user.get_json(&["grants"])["writers"], json!([]));
    auditor.assert_failure(&["read", "1"], b"", 1, "has no bucket");
}

#[test]
fn full_audit_makes_a_primary_repair_a_damaged_blob() {
    let cluster = TestCluster::start_minimal();
    let Owner { user, primaries, .. } = cluster.create_owner();
    let plaintext = generate_bytes(1 << 20);
    user.append_blob(&plaintext);
    user.get_json(&["audit"]);
    restart_provider(&cluster, &primaries[0]);
    wait_until("the restarted primary passes", || user.run_command(&["audit"], b"").status.success().then_some(()));
    damage_large_blob(&cluster, &primaries[0]);

    assert_eq!(list_results(&user.get_json(&["audit", "--full"]), "passed"), [true; 3]);
    primaries[1..].iter().for_each(|name| cluster.kill_node(name));
    assert_eq!(user.get_stdout(&["read", "0", "--provider", &primaries[0]], b""), plaintext);
}

#[test]
fn audit_of_a_killed_primary_yields_evidence_that_a_third_party_verifies() {
    let cluster = TestCluster::start_minimal();
    let Owner { user, primaries, .. } = cluster.create_owner();
    user.append_blob(b"note");
    cluster.kill_node(&primaries[1]);
    let directory = user.get_path("evidence");
    let output = user.run_command(&["audit", "--json", "--evidence-dir", directory.to_str().unwrap()], b"");
    assert_eq!(output.status.code(), Some(3), "{output:?}");
    let summary = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(list_results(&summary, "passed"), [true, false, true]);
    assert_eq!(list_results(&summary, "verified_count"), [512, 0, 512]);

    cluster.start_all();
    wait_until("the restarted primary passes", || user.run_command(&["audit"], b"").status.success().then_some(()));
    // It can pass before its first heartbeat is on the ledger.
    let is_active = || list_results(&user.get_json(&["status"]), "status") == ["active"; 3];
    wait_until("all primaries are active", || is_active().then_some(()));

    cluster.kill_all();
    let [path] = &list_files(&directory)[..] else { panic!("expected one evidence file") };
    let third_party = cluster.create_user();
    let text = String::from_utf8(third_party.get_stdout(&["verify", path.to_str().unwrap()], b"")).unwrap();
    assert!(text.contains(&format!("Provider {} failed a storage challenge", primaries[1])), "{text}");
    assert!(text.contains("was offline") && text.contains("charged the provider nothing"), "{text}");
}

#[test]
fn primary_that_crashes_after_each_first_heartbeat_is_not_slashed() {
    let cluster = TestCluster::start_minimal();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    runtime.block_on(async {
        let client = create_client(&cluster);
        let owner = SigningKey::generate();
        let bucket = client.create_bucket(&owner, 0, None).await.unwrap();
        for _ in 0..4 {
            bucket.append(generate_bytes(1 << 20)).await.unwrap();
        }
        let checkpoint = bucket.head().await.unwrap().signed.unwrap();
        let (provider, bytes) = (checkpoint.signatures[0].signer, ByteRange::from_checkpoint(&checkpoint.checkpoint));
        let (name, ledger) = (provider.to_string(), client.ledger());
        cluster.cluster.kill_node(&name).await.unwrap();
        // Each answer hashes 64 MiB, which takes longer than one of the starts below lasts.
        let request = ChallengeRequest { provider, checkpoint, bytes, sample_count: 64, nonce: 0, vote: None };
        let requests = (0..16).map(|nonce| ChallengeRequest { nonce, ..request.clone() }).collect();
        let operation = Operation::Audit(AuditOperation::OpenChallenges(requests));
        ledger.submit(&Transaction::sign(operation, &owner, client.network_id())).await.unwrap();

        let get_boot_id =
            async || ledger.get_provider(provider).await.unwrap().unwrap().position.map(|item| item.boot_id);
        for _ in 0..32 {
            let boot_id = get_boot_id().await;
            cluster.cluster.spawn_node(&name).unwrap();
            while get_boot_id().await == boot_id {}
            cluster.cluster.kill_node(&name).await.unwrap();
            tokio::time::sleep(Duration::from_millis(1_200)).await;
        }
        cluster.cluster.start_node(&name).await.unwrap();
        while !ledger.get_audit_status(provider, None).await.unwrap().challenges.is_empty() {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        let listing = client.list_listings().await.unwrap().into_iter().find(|item| item.id() == provider).unwrap();
        assert_eq!(listing.finances.total_slashed, Credits::ZERO);
        let causes: Vec<_> = listing.faults.causes.iter().map(|item| item.cause).collect();
        assert_eq!(causes, [Cause::Offline], "the challenges outlasted their deadline, and then passed");
    });
}

#[test]
fn primary_that_declares_a_challenged_loss_without_liability_is_not_slashed() {
    let cluster = TestCluster::start_minimal();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let (client, owner) = (runtime.block_on(async { create_client(&cluster) }), SigningKey::generate());
    runtime.block_on(async {
        let bucket = client.create_bucket(&owner, 0, None).await.unwrap();
        bucket.append(generate_bytes(1 << 20)).await.unwrap();
        let checkpoint = bucket.head().await.unwrap().signed.unwrap();
        let signers = checkpoint.signatures.each_ref().map(|signature| signature.signer);
        let provider = bucket.record().primaries.0.into_iter().find(|primary| !signers.contains(primary)).unwrap();
        bucket.pin_provider(provider).unwrap().read(0).await.unwrap();
        tokio::task::block_in_place(|| restart_provider(&cluster, &provider.to_string()));
        // Peers supply an entry of the last 10 s without a declaration.
        tokio::time::sleep(Duration::from_secs(16)).await;
        cluster.pause_node(&provider.to_string());
        damage_large_blob(&cluster, &provider.to_string());
        let bytes = ByteRange::from_checkpoint(&checkpoint.checkpoint);
        let request = ChallengeRequest { provider, checkpoint, bytes, sample_count: 1, nonce: 0, vote: None };
        let operation = Operation::Audit(AuditOperation::OpenChallenges(vec![request]));
        client.ledger().submit(&Transaction::sign(operation, &owner, client.network_id())).await.unwrap();
        cluster.cluster.signal_node(&provider.to_string(), Signal::CONT).unwrap();
    });
    let item = wait_until("there is a verdict", || runtime.block_on(client.ledger().list_verdicts(0)).unwrap().pop());
    let Record::Verdict(verdict) = item.record else { panic!("unexpected record {item:?}") };
    assert_eq!((verdict.get_cause(), verdict.is_penalty()), (Some(Cause::DeclaredLoss), false));
}

/// A primary misses a challenge of a damaged entry and is down while a migration replaces it, or else one of its peers.
///
/// The other primaries collapse the deleted entries in `collapse_epoch`.
fn check_overdue_challenge_after_migration(is_replaced: bool, damaged_kind: EntryKind, collapse_epoch: Option<u32>) {
    let cluster = TestCluster::start_with(ClusterOptions {
        provider_count: 4,
        ledger_node_count: 1,
        ..ClusterOptions::default()
    });
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let (client, owner) = (runtime.block_on(async { create_client(&cluster) }), SigningKey::generate());
    let bucket = runtime.block_on(client.create_bucket(&owner, 0, None)).unwrap();
    let deleted_ranges = [0..37, 38..71, 72..100];
    if damaged_kind == EntryKind::Delete {
        runtime.block_on(bucket.append_batch(vec![generate_bytes(4096).into(); 100])).unwrap();
        runtime.block_on(bucket.delete(deleted_ranges.clone())).unwrap();
    } else {
        runtime.block_on(bucket.append(generate_bytes(1 << 20))).unwrap();
    }
    // A signature makes a provider liable only for earlier rounds.
    runtime.block_on(bucket.append(generate_bytes(1))).unwrap();
    let checkpoint = runtime.block_on(bucket.head()).unwrap().signed.unwrap();
    let (provider, mut primaries) = (checkpoint.signatures[0].signer, bucket.record().primaries);
    let peers: Vec<_> = primaries.0.iter().filter(|peer| **peer != provider).map(ToString::to_string).collect();
    peers.iter().for_each(|peer| cluster.kill_node(peer));
    if damaged_kind == EntryKind::Delete {
        // After a restart, the provider can answer only from its disk.
        runtime.block_on(cluster.cluster.stop_node(&provider.to_string())).unwrap();
        damage_blob(&cluster, &provider.to_string(), &Deletion::split_ranges(deleted_ranges)[0].to_blob());
        runtime.block_on(cluster.cluster.start_node(&provider.to_string())).unwrap();
    } else {
        restart_provider(&cluster, &provider.to_string());
        damage_large_blob(&cluster, &provider.to_string());
    }
    let bytes = ByteRange::from_checkpoint(&checkpoint.checkpoint);
    let request = ChallengeRequest { provider, checkpoint, bytes, sample_count: 8, nonce: 0, vote: None };
    let operation = Operation::Audit(AuditOperation::OpenChallenges(vec![request]));
    runtime.block_on(client.ledger().submit(&Transaction::sign(operation, &owner, client.network_id()))).unwrap();
    wait_until("there is a verdict", || runtime.block_on(client.ledger().list_verdicts(0)).unwrap().pop());
    cluster.kill_node(&provider.to_string());
    peers.iter().for_each(|peer| runtime.block_on(cluster.cluster.start_node(peer)).unwrap());
    let collapse_entries = || {
        for name in bucket.record().primaries.0.iter().filter(|id| **id != provider).map(ToString::to_string) {
            let path = cluster.cluster.get_node(&name).unwrap().config_file();
            fs::write(&path, format!("dispute_retention = \"2s\"\n{}", fs::read_to_string(&path).unwrap())).unwrap();
            runtime.block_on(cluster.cluster.stop_node(&name)).unwrap();
            runtime.block_on(cluster.cluster.start_node(&name)).unwrap();
        }
        wait_until("the delete entry is collapsed", || runtime.block_on(bucket.read(100)).unwrap().collapsed_run);
    };
    if collapse_epoch == Some(0) {
        collapse_entries();
    }

    let listings = runtime.block_on(client.list_listings()).unwrap();
    let spare = listings.iter().map(|listing| listing.id()).find(|id| !primaries.0.contains(id)).unwrap();
    *primaries.0.iter_mut().find(|primary| (**primary == provider) == is_replaced).unwrap() = spare;
    runtime.block_on(bucket.request_migration(primaries)).unwrap();
    let get_epoch = || runtime.block_on(client.ledger().get_bucket(bucket.id())).unwrap().unwrap().record.epoch;
    wait_until("the new epoch is active", || (get_epoch() > 0).then_some(()));
    runtime.block_on(bucket.append(generate_bytes(1))).unwrap();
    if collapse_epoch == Some(1) {
        collapse_entries();
    }
    let count_challenges =
        || runtime.block_on(client.ledger().get_audit_status(provider, None)).unwrap().challenges.len();
    assert_eq!(count_challenges(), 1);
    cluster.start_all();
    wait_until("the challenge has ended", || (count_challenges() == 0).then_some(()));
    let listing = runtime.block_on(client.list_listings()).unwrap().into_iter().find(|item| item.id() == provider);
    assert_eq!(listing.unwrap().finances.total_slashed, Credits::ZERO);
}

#[test]
fn former_primary_ends_an_overdue_challenge_of_a_damaged_blob() {
    check_overdue_challenge_after_migration(true, EntryKind::Blob, None);
}

#[test]
fn former_primary_ends_an_overdue_challenge_of_a_damaged_delete_entry() {
    check_overdue_challenge_after_migration(true, EntryKind::Delete, None);
}

#[test]
fn former_primary_ends_an_overdue_challenge_of_a_delete_entry_collapsed_before_the_seal() {
    check_overdue_challenge_after_migration(true, EntryKind::Delete, Some(0));
}

#[test]
fn former_primary_ends_an_overdue_challenge_of_a_delete_entry_collapsed_in_the_active_epoch() {
    check_overdue_challenge_after_migration(true, EntryKind::Delete, Some(1));
}

#[test]
fn continuing_primary_ends_an_overdue_challenge_of_a_collapsed_delete_entry() {
    check_overdue_challenge_after_migration(false, EntryKind::Delete, Some(0));
}

#[test]
fn continuing_primary_answers_an_overdue_challenge_of_an_earlier_epoch() {
    check_overdue_challenge_after_migration(false, EntryKind::Blob, None);
}

#[test]
fn audits_pass_a_lagging_primary_that_holds_the_bucket_and_need_the_ledger() {
    let cluster = TestCluster::start_minimal();
    let Owner { user, primaries, .. } = cluster.create_owner();
    user.append_blob(b"note");
    user.get_json(&["audit"]);
    let key = bucketlog::files::load_key(
        &cluster.cluster.get_node(&primaries[0]).unwrap().config_file().with_file_name("node.key"),
    )
    .unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = runtime.block_on(async { create_client(&cluster) });
    // The provider ends each period after a few seconds, and the next declaration starts another.
    let declarations = runtime.spawn(async move {
        loop {
            let operation = Operation::Audit(AuditOperation::DeclareLag);
            client.ledger().submit(&Transaction::sign(operation, &key, client.network_id())).await.unwrap();
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    });
    let client = runtime.block_on(async { create_client(&cluster) });
    let provider = primaries[0].parse().unwrap();
    wait_until("the lag is declared", || {
        runtime.block_on(client.ledger().get_audit_status(provider, None)).unwrap().recovery
    });
    assert_eq!(list_results(&user.get_json(&["audit"]), "passed"), [true; 3]);
    assert_eq!(user.get_json(&["account", "audit", &primaries[0], "--samples", "8"])["passed"], true);
    declarations.abort();
    wait_until("the audit passes", || user.run_command(&["audit"], b"").status.success().then_some(()));
    cluster.kill_node("ledger-0");
    assert_eq!(user.run_command(&["audit", "--timeout", "2s"], b"").status.code(), Some(4));
}
