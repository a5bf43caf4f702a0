//! What members, former members and revoked devices can do.

use std::process::Command;

use super::*;
use crate::harness::TestCluster;

/// Returns a user with a copy of the whole profile of `device`.
fn copy_profile(cluster: &TestCluster, device: &User) -> User {
    let copy = cluster.create_user();
    assert!(
        Command::new("cp").arg("-a").arg(device.get_path(".local")).arg(copy.home.path()).status().unwrap().success()
    );
    copy
}

fn enroll_device(cluster: &TestCluster, phrase: &str, name: &str) -> User {
    let device = cluster.create_user();
    device.get_stdout(&["init", "--recover", "--device-name", name], phrase.as_bytes());
    device
}

#[test]
fn file_commands_work_through_the_attachment_and_reach_nothing_else() {
    let cluster = TestCluster::start_minimal();
    let (alice, bob) = (cluster.create_owner().user, cluster.create_owner());
    alice.write_local_files(&[
        ("Docs/Trip/plan.md", "first"),
        ("Docs/Trip/old.md", "removed"),
        ("Docs/tax.md", "secret"),
    ]);
    let first_version = alice.get_json(&["put", "Docs"])["version"].to_string();
    alice.put_text("Docs/Trip/plan.md", "second");
    alice.get_json(&["rm", "--keep-history", "Docs/Trip/old.md"]);
    bob.user.put_text("diary.md", "private");
    let invitation = alice.share_folder("Docs/Trip", &bob.user, "With/Alice", &[]);

    let phone = cluster.recover_user(&bob.phrase);
    assert_eq!(phone.get_identity(), bob.user.get_identity());
    assert_eq!(phone.list_remote_files("/"), ["With/Alice/plan.md", "diary.md"]);
    assert_eq!(phone.get_json(&["history", "With/Alice/plan.md"])["versions"].as_array().unwrap().len(), 1);
    phone.assert_failure(&["history", "With/Alice/old.md"], b"", 1, "With/Alice/old.md does not exist");
    phone.get_stdout(&["accept", "-", "With/Alice"], format!("\u{feff} {invitation}\r\n").as_bytes());
    phone.put_text("With/Alice/plan.md", "third");
    phone.write_local_files(&[("photos/a.txt", "a"), ("photos/b.txt", "b")]);
    phone.get_json(&["put", "photos", "With/Alice/photos"]);
    assert_eq!(phone.get_json(&["rm", "With/Alice/photos/b.txt"])["keeps_history"], true);

    alice.get_json(&["get", "Docs", "copy"]);
    alice.assert_local_files("copy", &[("Trip/plan.md", "third"), ("Trip/photos/a.txt", "a"), ("tax.md", "secret")]);
    let history = alice.get_json(&["history", "Docs/Trip/plan.md"]);
    let read_version = |version: &Value| {
        alice.get_stdout(&["get", "Docs/Trip/plan.md", "-", "--version", &version["version"].to_string()], b"")
    };
    let texts = Vec::from_iter(history["versions"].as_array().unwrap().iter().map(read_version));
    assert_eq!(texts, [&b"first"[..], b"second", b"second", b"third"]);
    alice.get_json(&["get", "Docs", "earlier", "--version", &first_version]);
    alice.assert_local_files("earlier", &[("Trip/plan.md", "first"), ("Trip/old.md", "removed"), ("tax.md", "secret")]);

    alice.get_json(&["rm", "Docs/Trip/plan.md"]);
    alice.assert_failure(&["get", "Docs/Trip/plan.md", "-", "--version", &first_version], b"", 1, "Docs/Trip/plan.md");
    alice.get_json(&["mv", "Docs/tax.md", "Docs/Trip/"]);
    bob.user.get_json(&["mv", "With", "Friends"]);
    assert_eq!(phone.list_remote_files("/"), ["Friends/Alice/photos/a.txt", "Friends/Alice/tax.md", "diary.md"]);
    bob.user.get_json(&["rm", "Friends"]);
    assert_eq!(phone.list_remote_files("/"), ["diary.md"]);
    assert_eq!(alice.list_remote_files("/"), ["Docs/Trip/photos/a.txt", "Docs/Trip/tax.md"]);
}

#[test]
fn invalid_arguments_change_nothing() {
    let cluster = TestCluster::start_minimal();
    let [alice, bob, carol] = [(); 3].map(|()| cluster.create_owner().user);
    let [alice_identity, bob_identity, carol_identity] = [&alice, &bob, &carol].map(User::get_identity);
    alice.put_text("Docs/Trip/Days/first.md", "text");
    bob.put_text("Mine/a.md", "text");
    for (path, identity, message) in [
        ("/", &bob_identity, "the root cannot be"),
        ("Missing", &bob_identity, "does not exist"),
        ("Docs/Trip/Days/first.md", &bob_identity, "not a directory"),
        ("Docs", &alice_identity, "is this user's own"),
        ("Docs", &cluster.create_user().get_key(), "has no vault"),
    ] {
        alice.assert_failure(&["share", path, identity], b"", 1, message);
    }
    assert_eq!(alice.get_json(&["shares"])["shares"], serde_json::json!([]));

    let result = alice.get_json(&["share", "Docs/Trip", &bob_identity]);
    let invitation = result["invitation"].as_str().unwrap();
    alice.assert_failure(&["share", "Docs", &bob_identity], b"", 1, "overlaps the shared folder Docs/Trip");
    alice.assert_failure(&["share", "Docs/Trip/Days", &bob_identity], b"", 1, "overlaps the shared folder Docs/Trip");
    alice.assert_failure(&["unshare", "Docs", &bob_identity], b"", 1, "is not a shared folder");
    alice.assert_failure(&["unshare", "Docs/Trip", &carol_identity], b"", 1, "is not a member");
    carol.assert_failure(&["accept", invitation, "Trip"], b"", 1, "for another user's identity");
    bob.assert_failure(&["accept", &invitation[..80], "Trip"], b"", 1, "malformed");
    bob.assert_failure(&["accept", invitation, "Mine"], b"", 1, "is not empty");
    bob.assert_failure(&["accept", invitation, "Trip", "--owner", &carol_identity], b"", 1, "not from");
    bob.get_json(&["accept", invitation, "Trip", "--owner", &alice_identity]);
    bob.assert_failure(&["accept", invitation, "Other"], b"", 1, "already attached at Trip");
    bob.assert_failure(&["share", "Trip", &carol_identity], b"", 1, "only that user changes its members");
    assert_eq!(bob.list_remote_files("/"), ["Mine/a.md", "Trip/Days/first.md"]);
}

#[test]
fn read_only_and_former_members_cannot_write_and_keep_their_own_files() {
    let cluster = TestCluster::start_minimal();
    let [alice, bob, carol] = [(); 3].map(|()| cluster.create_owner().user);
    alice.put_text("Trip/plan.md", "first");
    let invitation = alice.share_folder("Trip", &bob, "Trip", &["--read-only"]);
    alice.share_folder("Trip", &carol, "Trip", &[]);
    bob.write_local_files(&[("home/own.md", "own")]);
    bob.get_json(&["sync", "home"]);
    bob.assert_failure(&["put", "-", "Trip/new.md"], b"text", 1, "read-only");
    bob.assert_failure(&["rm", "Trip/plan.md"], b"", 1, "read-only");
    bob.assert_failure(&["mv", "Trip/plan.md", "plan.md"], b"", 1, "read-only");
    assert_eq!(alice.get_share("Trip")["members"].as_array().unwrap().len(), 2);

    alice.get_json(&["unshare", "Trip", &bob.get_identity()]);
    carol.put_text("Trip/plan.md", "second");
    bob.assert_failure(&["get", "Trip/plan.md", "-"], b"", 1, "no longer accessible");
    bob.assert_failure(&["accept", &invitation, "Trip"], b"", 1, "no longer accessible");
    assert_eq!(bob.get_share("Trip")["state"], "ended");
    assert_eq!(bob.list_remote_files("/"), ["own.md"]);
    bob.write_local_files(&[("home/own.md", "edited")]);
    assert_eq!(bob.get_json(&["sync", "home"])["uploaded"], serde_json::json!(["own.md"]));
    bob.assert_local_files("home", &[("own.md", "edited"), ("Trip/plan.md", "first")]);

    alice.share_folder("Trip", &bob, "Trip", &[]);
    bob.put_text("Trip/new.md", "text");
    assert_eq!((bob.get_text("Trip/plan.md"), carol.get_text("Trip/new.md")), ("second".into(), "text".into()));
}

#[test]
fn revoking_a_device_ends_its_access_to_own_accepted_and_left_folders() {
    let cluster = TestCluster::start_minimal();
    let (alice, bob) = (cluster.create_owner(), cluster.create_owner());
    let [alice_phone, bob_phone] = [&alice, &bob].map(|owner| enroll_device(&cluster, &owner.phrase, "phone"));
    for (path, options) in [("Trip", &[][..]), ("News", &["--read-only"]), ("Left", &[])] {
        alice_phone.put_text(&format!("{path}/a.md"), "first");
        alice_phone.share_folder(path, &bob_phone, path, options);
    }
    let [alice_copy, bob_copy] = [&alice_phone, &bob_phone].map(|device| copy_profile(&cluster, device));
    let buckets =
        ["Trip", "News", "Left"].map(|path| alice.user.get_share(path)["bucket"].as_str().unwrap().to_owned());
    bob.user.get_json(&["rm", "Left"]);
    let [alice_keys, bob_keys] = [&alice_copy, &bob_copy].map(|copy| super::api::load_profile_keys(&cluster, copy));
    let probe = |keys, bucket| super::api::can_read_bucket(&cluster, keys, bucket);
    let bob_keys = bob_keys.to_member_keys(None);
    assert!(buckets.iter().all(|bucket| probe(&alice_keys, bucket) && probe(&bob_keys, bucket)));

    for owner in [&alice, &bob] {
        owner.user.get_json(&["devices", "revoke", "phone"]);
    }
    for bucket in &buckets {
        assert!(!probe(&alice_keys, bucket) && !probe(&bob_keys, bucket));
    }
    bob.user.put_text("Trip/a.md", "second");
    alice.user.put_text("News/a.md", "second");
    for copy in [&alice_copy, &bob_copy] {
        for arguments in [&["get", "Trip/a.md", "-"][..], &["put", "-", "Trip/b.md"], &["rm", "Trip"]] {
            copy.assert_failure(arguments, b"text", 1, "error");
        }
    }
    for owner in [&alice, &bob] {
        let recovered = cluster.recover_user(&owner.phrase);
        assert_eq!([recovered.get_text("Trip/a.md"), recovered.get_text("News/a.md")], ["second", "second"]);
        recovered.put_text("Trip/c.md", "text");
    }
}

#[test]
fn upload_is_retryable_after_another_device_is_revoked_and_not_after_unshare() {
    let cluster = TestCluster::start_minimal();
    let (alice, bob) = (cluster.create_owner().user, cluster.create_owner());
    let phone = enroll_device(&cluster, &bob.phrase, "phone");
    alice.put_text("Trip/plan", "text");
    alice.share_folder("Trip", &phone, "Trip", &[]);
    enroll_device(&cluster, &bob.phrase, "tablet");
    assert_eq!(phone.upload_during("Trip/a", || bob.user.get_json(&["devices", "revoke", "tablet"])), Some(4));
    phone.put_text("Trip/a", "repeated");
    let identity = phone.get_identity();
    assert_eq!(phone.upload_during("Trip/b", || alice.get_json(&["unshare", "Trip", &identity])), Some(1));
    assert_eq!(alice.list_remote_files("Trip"), ["Trip/a", "Trip/plan"]);
}

#[test]
fn first_device_of_a_profile_that_kept_its_phrase_gets_every_folder() {
    let cluster = TestCluster::start_minimal();
    let (alice, bob) = (cluster.create_user(), cluster.create_owner().user);
    let phrase = alice.get_json(&["init", "--keep-phrase"])["recovery_phrase"].as_str().unwrap().to_owned();
    alice.put_text("Own/a.md", "text");
    alice.share_folder("Own", &bob, "Own", &[]);
    for (path, options) in [("Writable", &[][..]), ("Readable", &["--read-only"])] {
        bob.put_text(&format!("{path}/a.md"), "text");
        bob.share_folder(path, &alice, path, options);
    }
    let phone = cluster.recover_user(&phrase);
    for device in [&phone, &alice] {
        assert_eq!(["Own", "Writable", "Readable"].map(|path| device.get_text(&format!("{path}/a.md"))), ["text"; 3]);
    }
    phone.put_text("Writable/b.md", "phone");
    assert_eq!(bob.get_text("Writable/b.md"), "phone");
}

#[test]
fn revoking_with_enrolled_removes_the_members_that_the_device_added() {
    let cluster = TestCluster::start_minimal();
    let (alice, [bob, stranger]) = (cluster.create_owner(), [(); 2].map(|()| cluster.create_owner().user));
    let phone = enroll_device(&cluster, &alice.phrase, "phone");
    alice.user.put_text("Trip/a.md", "text");
    alice.user.share_folder("Trip", &bob, "Trip", &[]);
    phone.share_folder("Trip", &stranger, "Trip", &[]);
    alice.user.get_json(&["devices", "revoke", "phone", "--with-enrolled"]);
    assert_eq!([&bob, &stranger].map(|user| user.get_share("Trip")["state"].clone()), ["active", "ended"]);
}

#[test]
fn company_pays_for_and_manages_a_users_folder() {
    let cluster = TestCluster::start_minimal();
    let (company, alice, bob) = (cluster.create_user(), cluster.create_user(), cluster.create_owner().user);
    let run_company = |arguments: &[&str], stdin: &[u8]| -> Value {
        let arguments = [&["--json", "account", "--key-file", "company.key"], arguments].concat();
        serde_json::from_slice(&company.get_stdout(&arguments, stdin)).unwrap()
    };
    let account = run_company(&[], b"")["account"].as_str().unwrap().to_owned();
    run_company(&["create-buckets", "-"], &alice.get_stdout(&["init", "--request", "--manager", &account], b""));
    alice.get_json(&["init"]);
    let balance = alice.get_json(&["account"])["balance"].clone();
    alice.put_text("Trip/a.md", "first");

    alice.assert_failure(&["share", "Trip", &bob.get_identity()], b"", 1, "share --request");
    assert_eq!(alice.get_share("Trip")["state"], "unfinished");
    alice.put_text("Trip/a.md", "second");
    run_company(&["create-buckets", "-"], &alice.get_stdout(&["share", "Trip", "--request"], b""));
    alice.share_folder("Trip", &bob, "Trip", &[]);
    assert_eq!(bob.get_text("Trip/a.md"), "second");
    assert_eq!(run_company(&["renew", "--term", "90d"], b"")["bucket_count"], 2);

    alice.get_json(&["export", "all.archive"]);
    run_company(&["create-buckets", "-"], &alice.get_stdout(&["import", "all.archive", "--request"], b""));
    alice.get_json(&["import", "all.archive"]);
    assert_eq!(bob.get_text("Trip/a.md"), "second");
    assert_eq!(alice.get_json(&["account"])["balance"], balance);

    alice.get_json(&["manager", "revoke"]);
    let (share, buckets) = (alice.get_share("Trip"), run_company(&["buckets"], b""));
    let bucket = buckets["buckets"].as_array().unwrap().iter().find(|item| item["bucket"] == share["bucket"]).unwrap();
    assert_eq!((&bucket["payer"], &bucket["manager"]), (&account.as_str().into(), &Value::Null));
}
