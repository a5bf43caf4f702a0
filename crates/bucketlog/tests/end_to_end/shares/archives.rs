//! Exports, imports, audits, renewals, migrations and outages of a vault with shared folders.

use serde_json::json;

use super::*;
use crate::harness::{Owner, TestCluster};

/// Returns two users who have shared `Trip` and `Club` with each other.
fn create_users(cluster: &TestCluster) -> (Owner, User) {
    let (alice, bob) = (cluster.create_owner(), cluster.create_owner().user);
    alice.user.put_text("tax", "secret");
    alice.user.put_text("Trip/plan", "first");
    alice.user.share_folder("Trip", &bob, "Trip", &[]);
    bob.put_text("Trip/photo", "bob");
    bob.put_text("Club/rules", "bob");
    bob.share_folder("Club", &alice.user, "Club", &[]);
    (alice, bob)
}

#[test]
fn one_archive_restores_the_vault_and_its_folders() {
    let cluster = TestCluster::start_minimal();
    let (Owner { user: alice, phrase, .. }, bob) = create_users(&cluster);
    let archive = alice.get_path("all.archive").display().to_string();
    for _ in 0..2 {
        assert_eq!(alice.get_json(&["export", &archive])["shares"][0]["path"], "Trip");
    }
    assert_eq!(alice.get_json(&["verify", &archive])["shares"][0]["bucket"], alice.get_share("Trip")["bucket"]);
    let mut bytes = std::fs::read(&archive).unwrap();
    alice.get_stdout(&["verify", "-"], &bytes);
    let archived = [("tax", "secret"), ("Trip/plan", "first"), ("Trip/photo", "bob")];
    let offline = User::new(None);
    offline.get_stdout(&["--archive", &archive, "get", "/", "copy"], phrase.as_bytes());
    offline.assert_local_files("copy", &archived);
    let index = bytes.len() - 17_000;
    bytes[index] ^= 1;
    alice.assert_failure(&["verify", "-"], &bytes, 3, "the shared folder");

    bob.put_text("Trip/plan", "second");
    bob.get_json(&["sync", "trip", "Trip"]);
    let old_bucket = alice.get_share("Trip")["bucket"].clone();
    alice.assert_failure(&["delete-bucket", old_bucket.as_str().unwrap()], b"", 1, "is the current one");
    assert_eq!(alice.get_json(&["import", &archive])["shares"][0]["replaced_bucket"], old_bucket);
    let new_bucket = alice.get_json(&["import", &archive])["shares"][0]["bucket"].clone();
    alice.get_json(&["delete-bucket", old_bucket.as_str().unwrap()]);
    bob.write_local_files(&[("trip/plan", "third")]);
    assert_eq!(bob.get_json(&["sync", "trip", "Trip"])["conflicts"], json!([]));
    assert_eq!(bob.get_share("Trip")["bucket"], new_bucket);
    let recovered = cluster.recover_user(&phrase);
    assert_eq!([recovered.get_text("Trip/plan"), recovered.get_text("Club/rules")], ["third", "bob"]);

    // A rollback restores the files, and no member who was removed since.
    alice.get_json(&["unshare", "Trip", &bob.get_identity()]);
    alice.get_json(&["import", &archive, "--roll-back"]);
    assert_eq!(recovered.get_text("Trip/plan"), "first");
    assert_eq!(bob.get_share("Trip")["state"], "ended");

    let other_cluster = TestCluster::start_minimal();
    let (moved, carol) = (other_cluster.create_user(), other_cluster.create_owner().user);
    moved.get_stdout(&["import", &archive], phrase.as_bytes());
    moved.get_json(&["get", "/", "copy"]);
    moved.assert_local_files("copy", &archived);
    moved.share_folder("Trip", &carol, "Trip", &[]);
    assert_eq!(carol.get_text("Trip/photo"), "bob");
}

#[test]
fn import_of_a_folder_during_an_upload_leaves_the_profile_on_its_vault() {
    let cluster = TestCluster::start_minimal();
    let (Owner { user: alice, .. }, bob) = create_users(&cluster);
    alice.get_json(&["export", "all.archive"]);
    assert_eq!(bob.upload_during("Trip/late", || alice.get_json(&["import", "all.archive"])), Some(4));
    bob.put_text("Trip/late", "repeated");
    assert_eq!([alice.get_text("Trip/late"), bob.get_text("Club/rules")], ["repeated", "bob"]);
}

#[test]
fn deleted_folder_stays_deleted_unless_the_import_rolls_back() {
    let cluster = TestCluster::start_minimal();
    let (Owner { user: alice, .. }, _) = create_users(&cluster);
    alice.get_json(&["export", "before.archive"]);
    alice.get_json(&["rm", "Trip"]);
    assert_eq!(alice.get_json(&["export", "after.archive"])["shares"], json!([]));
    assert_eq!(alice.get_json(&["fund", "--term", "60d"])["bucket_count"], 1);
    alice.get_json(&["import", "after.archive"]);
    assert_eq!(alice.list_remote_files("/"), ["Club/rules", "tax"]);
    alice.get_json(&["import", "before.archive", "--roll-back"]);
    assert_eq!(alice.get_text("Trip/photo"), "bob");
    assert_eq!(alice.get_share("Trip")["members"], json!([]));
}

#[test]
fn renewal_audit_and_migration_include_own_folders_and_an_outage_stops_only_its_folder() {
    let cluster = TestCluster::start();
    let (Owner { user: alice, primaries, .. }, bob) = create_users(&cluster);
    assert_eq!(alice.get_json(&["fund", "--term", "90d"])["bucket_count"], 2);
    let limits = alice.get_json(&["fund", "--folder", "Trip", "--quota", "200GiB"])["limits"].clone();
    assert_eq!(limits["quota_bytes"], 200_u64 << 30);
    assert_eq!(alice.get_json(&["status"])["plan"]["quota_bytes"], 100_u64 << 30);
    alice.assert_failure(&["fund", "--folder", "Club"], b"", 1, "none of your own");

    let providers = alice.get_json(&["providers"]);
    let ids =
        providers["providers"].as_array().unwrap().iter().map(|provider| provider["id"].as_str().unwrap().to_owned());
    let others = Vec::from_iter(ids.filter(|id| !primaries.contains(id)));
    alice.get_json(&["migrate", "--to", &others.join(",")]);
    bob.get_json(&["migrate", "--to", &primaries.join(",")]);
    let audit = alice.get_json(&["audit"]);
    let audited = audit["shares"][0]["audit"]["providers"].as_array().unwrap();
    assert!(
        audited.len() == 3
            && audited.iter().all(|item| item["passed"] == true && others.iter().any(|id| item["id"] == *id))
    );
    assert_eq!((audit["shares"].as_array().unwrap().len(), &audit["passed"]), (1, &json!(true)));

    cluster.kill_node(&others[0]);
    bob.put_text("Trip/plan", "second");
    bob.get_json(&["sync", "home"]);
    cluster.kill_node(&others[1]);
    bob.write_local_files(&[("home/own", "text"), ("home/Trip/plan", "third")]);
    for arguments in [&["sync", "home"][..], &["ls"]] {
        let output = bob.run_command(&[arguments, &["--timeout", "5s"]].concat(), b"");
        assert_eq!(output.status.code(), Some(4), "{}", String::from_utf8_lossy(&output.stderr));
    }
    assert_eq!(bob.get_text("own"), "text");
    cluster.start_all();
    bob.get_json(&["sync", "home"]);
    assert_eq!(alice.get_text("Trip/plan"), "third");
}

#[test]
fn unfinished_share_continues_after_an_import() {
    let cluster = TestCluster::start_minimal();
    let (company, alice, bob) = (cluster.create_user(), cluster.create_user(), cluster.create_owner().user);
    let submit_request = |arguments: &[&str]| {
        let request = alice.get_stdout(&[arguments, &["--request"]].concat(), b"");
        company.get_stdout(&["account", "--key-file", "company.key", "create-buckets", "-"], &request);
    };
    let account = company.get_json(&["account", "--key-file", "company.key"])["account"].clone();
    submit_request(&["init", "--manager", account.as_str().unwrap()]);
    alice.get_json(&["init"]);
    for path in ["Trip/plan", "Trip/passport", "Club/rules"] {
        alice.put_text(path, "first");
    }
    for path in ["Trip", "Club"] {
        submit_request(&["share", path]);
    }
    for path in ["Trip/passport", "Club"] {
        alice.get_json(&["rm", path]);
    }
    assert_eq!(alice.get_json(&["shares"])["shares"].as_array().unwrap().len(), 1);
    alice.get_json(&["export", "all.archive"]);
    submit_request(&["import", "all.archive"]);
    alice.get_json(&["import", "all.archive"]);
    alice.share_folder("Trip", &bob, "Trip", &[]);
    assert_eq!(bob.list_remote_files("Trip"), ["Trip/plan"]);
}

#[test]
fn salvage_omits_the_empty_bucket_of_a_requested_folder() {
    let cluster = TestCluster::start_minimal();
    let (company, alice) = (cluster.create_user(), cluster.create_user());
    let create_bucket = |arguments: &[&str]| {
        let request = alice.get_stdout(&[arguments, &["--request"]].concat(), b"");
        company.get_stdout(&["account", "--key-file", "company.key", "create-buckets", "-"], &request);
    };
    company.get_json(&["account", "--key-file", "company.key"]);
    create_bucket(&["init"]);
    alice.get_json(&["init"]);
    alice.put_text("Trip/plan", "first");
    create_bucket(&["share", "Trip"]);
    assert_eq!(alice.get_json(&["export", "rest.archive", "--salvage"])["shares"], json!([]));
    assert_eq!(alice.get_stdout(&["--archive", "rest.archive", "get", "Trip/plan", "-"], b""), b"first");
}
