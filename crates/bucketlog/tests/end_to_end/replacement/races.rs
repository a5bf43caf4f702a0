//! Commands that are paused while another device imports or switches.

use std::process::Output;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use bucketlog_client::{Archive, ImportOptions};
use bucketlog_proof::market::{MarketAction, Replacement, ReplacementStep};
use bucketlog_proof::{BucketId, SigningKey};
use futures::FutureExt;
use rustix::process::{Pid, Signal, kill_process};
use tokio::sync::watch;

use super::devices::interrupt_import;
use super::interruptions::{is_fenced, poll_until};
use super::ledger_proxy::spawn_ledger_proxy;
use super::{derive_key, invite_guest};
use crate::harness::{Owner, TestCluster, User, assert_failure, block_on, list_files, wait_until};
use crate::migration_sdk::create_client;

/// Runs a command, and delays its calls of the ledger's `method` after the first `skipped_count` until `action` returns.
fn run_with_pause(
    cluster: &TestCluster,
    user: &User,
    arguments: &[&str],
    (method, skipped_count): (&'static str, usize),
    action: impl FnOnce(),
) -> Output {
    let call_count = AtomicUsize::new(0);
    let is_delayed =
        move |path: &str| path.ends_with(method) && call_count.fetch_add(1, Ordering::SeqCst) >= skipped_count;
    let resume_command = pause_command(cluster, user, arguments, is_delayed);
    action();
    resume_command()
}

/// Runs a command up to a ledger call for whose path `is_delayed` is true. Returns a function that runs the rest.
fn pause_command(
    cluster: &TestCluster,
    user: &User,
    arguments: &[&str],
    is_delayed: impl Fn(&str) -> bool + Send + Sync + 'static,
) -> impl FnOnce() -> Output {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let (is_paused, (resumption, is_resumed)) = (Arc::new(AtomicBool::new(false)), watch::channel(false));
    let pause_flag = is_paused.clone();
    let delay_call = move |path: &str| {
        let (is_delayed, mut is_resumed) = (is_delayed(path), is_resumed.clone());
        pause_flag.fetch_or(is_delayed, Ordering::SeqCst);
        async move {
            is_resumed.wait_for(|is_resumed| *is_resumed || !is_delayed).await.ok();
            Ok(())
        }
        .boxed()
    };
    let genesis = runtime.block_on(async { spawn_ledger_proxy(cluster, Arc::new(delay_call)) });
    std::fs::write(user.get_path("proxy.json"), serde_json::to_vec(&genesis).unwrap()).unwrap();
    let mut child = user.build_command(arguments).env("BUCKETLOG_NETWORK", "proxy.json").spawn().unwrap();
    wait_until("the command is paused", || {
        assert_eq!(child.try_wait().unwrap(), None);
        is_paused.load(Ordering::SeqCst).then_some(())
    });
    move || {
        resumption.send_replace(true);
        let output = child.wait_with_output().unwrap();
        drop(runtime);
        output
    }
}

fn create_owner_with_archive(cluster: &TestCluster) -> Owner {
    let owner = cluster.create_owner();
    (0..3).for_each(|_| _ = owner.user.append_blob(b"archived"));
    owner.user.get_json(&["export", "archive"]);
    owner
}

#[test]
fn delete_bucket_fails_if_an_import_or_a_switch_commits_the_bucket_after_its_check() {
    let cluster = TestCluster::start_minimal();
    let Owner { user, phrase, .. } = create_owner_with_archive(&cluster);
    let device = cluster.recover_user(&phrase);
    interrupt_import(&cluster, &user, &phrase);
    for (index, arguments) in [(1, &["import", "archive"][..]), (0, &["switch", "--bucket-index", "0"])] {
        let bucket = BucketId::derive(&derive_key(&phrase).public_key(), index).to_string();
        let commit_bucket = || assert_eq!(user.get_json(arguments)["bucket"], bucket);
        let output = run_with_pause(&cluster, &device, &["delete-bucket", &bucket], ("/Submit", 0), commit_bucket);
        assert_failure(&output, 4, &bucket[..12]);
        assert_eq!(user.get_json(&["status"])["bucket"], bucket);
    }
}

#[test]
fn fund_pays_for_a_successor_that_is_committed_while_it_runs() {
    let cluster = TestCluster::start_minimal();
    let Owner { user, phrase, .. } = create_owner_with_archive(&cluster);
    let (device, mut previous_end_ms) = (cluster.recover_user(&phrase), 0);
    let import = || previous_end_ms = user.get_json(&["import", "archive"])["paid_until_ms"].as_u64().unwrap();
    let output = run_with_pause(&cluster, &device, &["fund", "--term", "300d"], ("/Submit", 0), import);
    assert!(output.status.success(), "{output:?}");
    let end_ms = user.get_json(&["switch"])["paid_until_ms"].as_u64().unwrap();
    assert!(end_ms > previous_end_ms + 200 * 86_400_000, "the term has grown by {} ms", end_ms - previous_end_ms);
}

#[test]
fn fund_reports_its_first_payment_if_the_successor_exceeds_the_cost_limit() {
    let cluster = TestCluster::start_minimal();
    let Owner { user, phrase, .. } = create_owner_with_archive(&cluster);
    let device = cluster.recover_user(&phrase);
    let quote = user.get_json(&["fund", "--term", "310d", "--dry-run"]);
    let arguments = ["fund", "--term", "300d", "--max-cost", quote["cost"].as_str().unwrap()];
    let import = || drop(user.get_json(&["import", "archive"]));
    let output = run_with_pause(&cluster, &device, &arguments, ("/Submit", 0), import);
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(1), "{output:?}");
    assert!(stderr.contains("were paid for the replaced bucket") && stderr.contains("exceeds --max-cost"), "{stderr}");
    assert!(!stderr.contains("nothing was paid"), "{stderr}");
}

#[test]
fn revoke_continues_in_a_successor_that_is_committed_while_it_runs() {
    let cluster = TestCluster::start_minimal();
    let Owner { user, phrase, .. } = create_owner_with_archive(&cluster);
    let (device, key) = (cluster.recover_user(&phrase), SigningKey::generate().public_key().to_string());
    device.get_json(&["head"]);
    user.append_blob(b"later");
    // Shared locks block the command when it stores its first head. With no policy, that ends its check for a successor.
    let mut paths = list_files(&device.get_path("").canonicalize().unwrap());
    paths.retain(|path| path.extension().is_some_and(|extension| extension == "lock"));
    let locks = Vec::from_iter(paths.iter().map(|path| std::fs::File::open(path).unwrap()));
    locks.iter().for_each(|lock| lock.lock_shared().unwrap());
    let child = device.build_command(&["revoke", &key]).spawn().unwrap();
    wait_until("the command waits for an exclusive lock", || {
        std::fs::read_dir(format!("/proc/{}/fd", child.id())).unwrap().flatten().find(|descriptor| {
            std::fs::read_link(descriptor.path()).is_ok_and(|path| paths.contains(&path))
                && descriptor.metadata().is_ok_and(|metadata| !metadata.permissions().readonly())
        })
    });
    kill_process(Pid::from_child(&child), Signal::STOP).unwrap();
    drop(locks);
    let outputs = [["grant", &key], ["import", "archive"]].map(|arguments| user.run_command(&arguments, b""));
    kill_process(Pid::from_child(&child), Signal::CONT).unwrap();
    let output = child.wait_with_output().unwrap();
    assert!(outputs.iter().all(|output| output.status.success()), "{outputs:?}");
    assert!(output.status.success(), "{output:?}");
    assert_eq!(user.get_json(&["grants"])["writers"], serde_json::json!([]));
}

#[test]
fn append_of_a_guest_is_repeated_if_the_fence_that_refused_it_is_removed() {
    let cluster = TestCluster::start_minimal();
    let Owner { user, phrase, primaries } = create_owner_with_archive(&cluster);
    let ((guest, _), owner) = (invite_guest(&cluster, &user), derive_key(&phrase));
    // The retry of an unconfirmed write is submitted without a check for a fence, like a write that is in flight.
    std::fs::write(guest.get_path("blob"), "later").unwrap();
    primaries.iter().for_each(|primary| block_on(cluster.cluster.stop_node(primary)).unwrap());
    guest.assert_failure(&["append", "blob", "--timeout", "1s"], b"", 4, "not confirmed");
    cluster.start_all();
    block_on(async {
        let (client, archive) = (create_client(&cluster), Archive::open(&user.get_path("archive")).unwrap());
        let source = create_client(&cluster).open_owned_bucket(&owner, 0).await.unwrap();
        let mut import = Box::pin(client.import_archive(&archive, &owner, ImportOptions::default(), |_| ()));
        poll_until(import.as_mut(), async || is_fenced(&source).await).await;
    });
    let abort_import = async {
        let (client, bucket) = (create_client(&cluster), BucketId::derive(&owner.public_key(), 0));
        let generation = client.get_replacement_state(bucket).await.unwrap().0.generation;
        let step = ReplacementStep::Commit { target_index: 0 };
        let action = MarketAction::Replace(Replacement { bucket, bucket_index: 0, generation, step });
        client.execute_action(&owner, action).await.unwrap();
        client.open_owned_bucket(&owner, 0).await.unwrap().get_successor_index().await.unwrap();
    };
    let output =
        run_with_pause(&cluster, &guest, &["append", "blob", "--json"], ("/QueryMarket", 0), || block_on(abort_import));
    assert!(output.status.success(), "{output:?}");
    let result: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(user.read_blob(result["sequence"].as_u64().unwrap()), b"later");
}

#[test]
fn switch_that_aborts_another_commits_whichever_device_removes_the_aborted_fence() {
    let cluster = TestCluster::start_minimal();
    for has_concurrent_writer in [false, true] {
        let Owner { user, phrase, .. } = create_owner_with_archive(&cluster);
        let (guest, _) = invite_guest(&cluster, &user);
        (0..2).for_each(|_| _ = user.get_json(&["import", "archive", "--roll-back"]));
        let [first, second] = [(); 2].map(|()| cluster.recover_user(&phrase));
        // The first switch pauses before its commit, and the second one after the step that aborts the first.
        let (step_count, has_aborted) = (AtomicUsize::new(0), AtomicBool::new(false));
        let is_commit = move |path: &str| path.ends_with("/Submit") && step_count.fetch_add(1, Ordering::SeqCst) >= 2;
        let follows_abort = move |path: &str| {
            has_aborted.fetch_or(path.ends_with("/Submit"), Ordering::SeqCst) && path.ends_with("/QueryMarket")
        };
        let resume_first = pause_command(&cluster, &first, &["switch", "--bucket-index", "0"], is_commit);
        let resume_second = pause_command(&cluster, &second, &["switch", "--bucket-index", "1"], follows_abort);
        if has_concurrent_writer {
            user.append_blob(b"concurrent");
        }
        assert_failure(&resume_first(), 4, "another device");
        // A fence would refuse the guest.
        guest.get_json(&["head"]);
        let output = resume_second();
        assert!(output.status.success(), "has_concurrent_writer = {has_concurrent_writer}: {output:?}");
        assert_eq!(user.get_json(&["switch"])["bucket_index"], 1);
        assert_eq!(user.read_blob(first.append_blob(b"later")), b"later");
    }
}

/// Returns the ledger's status of the current bucket of the owner's only shared folder.
fn get_folder_status(cluster: &TestCluster, owner: &SigningKey) -> bucketlog_client::BucketStatus {
    block_on(async {
        let client = create_client(cluster);
        let index = client.list_share_indexes(&owner.public_key()).await.unwrap()[0];
        client.get_bucket_status(BucketId::derive(&owner.public_key(), index)).await.unwrap()
    })
}

#[test]
fn manager_and_fund_reach_a_folder_that_is_shared_or_imported_while_they_run() {
    let cluster = TestCluster::start_minimal();
    let Owner { user, phrase, .. } = cluster.create_owner();
    let (device, owner) = (cluster.recover_user(&phrase), derive_key(&phrase));
    let member = cluster.create_owner().user.get_json(&["identity"])["identity"].as_str().unwrap().to_owned();
    let check_folder = |output: Output| {
        assert!(output.status.success(), "{output:?}");
        let (folder, vault) = (get_folder_status(&cluster, &owner), user.get_json(&["status"]));
        assert_eq!(folder.delegation, None);
        assert!(Some(folder.summary.agreement.limits.paid_until_ms) >= vault["limits"]["paid_until_ms"].as_u64());
    };
    user.get_stdout(&["put", "-", "docs/note"], b"note");
    user.get_json(&["manager", "set", &member]);
    let change_vault = || _ = [&["manager", "revoke"][..], &["fund", "--term", "100d"]].map(|item| user.get_json(item));
    check_folder(run_with_pause(&cluster, &device, &["share", "docs", &member], ("/Submit", 0), change_vault));

    let import_folder = || {
        user.get_json(&["export", "archive"]);
        let archive = Archive::open(&user.get_path("archive")).unwrap();
        let index = archive.list_share_indexes()[0];
        let options = ImportOptions { replaced_index: Some(index), is_rollback: true, ..ImportOptions::default() };
        let share = archive.open_share(index).unwrap();
        let import = async { create_client(&cluster).import_archive(&share, &owner, options, |_| ()).await.map(drop) };
        block_on(import).unwrap();
    };
    check_folder(run_with_pause(&cluster, &device, &["fund", "--term", "300d"], ("/Submit", 0), import_folder));
    user.get_json(&["manager", "set", &member]);
    check_folder(run_with_pause(&cluster, &device, &["manager", "revoke"], ("/Submit", 1), import_folder));
}
