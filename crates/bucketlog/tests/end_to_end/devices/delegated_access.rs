//! `devices revoke --with-enrolled` removes the grants and the managers that the revoked devices have added.

use bucketlog_client::{Error, Refusal};
use bucketlog_proof::limits::MAX_POLICY_KEYS;
use bucketlog_proof::market::Delegation;
use bucketlog_proof::policy::{GrantOrigin, MAX_GRANT_AUTHORS, Member};
use serde_json::json;

use super::*;

fn import_new_archive(user: &User, name: &str) {
    user.get_json(&["export", name]);
    user.get_json(&["import", name]);
}

fn revoke_with_enrolled(user: &User, name: &str) -> Value {
    user.get_json(&["devices", "revoke", name, "--with-enrolled"])
}

#[test]
fn grants_keep_their_granter_across_imports_and_a_rollback() {
    let cluster = TestCluster::start_minimal();
    let (laptop, _) = create_named_owner(&cluster, "laptop");
    let [phone, tablet] = ["phone", "tablet"].map(|name| pair_device(&cluster, &laptop, name));
    let [friend, first_guest, second_guest] = [(); 3].map(|()| cluster.create_user());
    put_file(&laptop, "a");
    let (friend_key, first_key) = (friend.join_bucket(&laptop, &[]), first_guest.join_bucket(&phone, &[]));
    import_new_archive(&laptop, "first.archive");
    import_new_archive(&laptop, "second.archive");
    assert_eq!(revoke_with_enrolled(&laptop, "phone")["revoked_keys"], json!([first_key]));

    let second_key = second_guest.join_bucket(&tablet, &[]);
    laptop.get_json(&["import", "first.archive", "--roll-back"]);
    assert_eq!(revoke_with_enrolled(&laptop, "tablet")["revoked_keys"], json!([second_key]));
    assert_eq!(laptop.get_json(&["grants"])["writers"], json!([friend_key]));
}

#[test]
fn grants_keep_their_granter_after_the_replaced_bucket_is_deleted() {
    let cluster = TestCluster::start_minimal();
    let (laptop, _) = create_named_owner(&cluster, "laptop");
    let phone = pair_device(&cluster, &laptop, "phone");
    let [guest_key, earlier_key] = [&phone, &laptop].map(|device| cluster.create_user().join_bucket(device, &[]));
    let bucket = laptop.get_json(&["head"])["bucket"].clone();
    import_new_archive(&laptop, "archive");
    laptop.get_json(&["delete-bucket", bucket.as_str().unwrap()]);
    let friend_key = cluster.create_user().join_bucket(&laptop, &[]);
    assert_eq!(revoke_with_enrolled(&laptop, "phone")["revoked_keys"], json!([guest_key]));
    assert_eq!(laptop.get_json(&["grants"])["writers"], json!([earlier_key, friend_key]));
}

#[test]
fn key_behind_an_import_marker_decrypts_no_later_file() {
    let cluster = TestCluster::start_minimal();
    let ((laptop, _), guest) = (create_named_owner(&cluster, "laptop"), cluster.create_user());
    let phone = pair_device(&cluster, &laptop, "phone");
    guest.join_bucket(&phone, &[]);
    let keys = phone.load_keys(&cluster);
    block_on(async {
        let bucket = create_client(&cluster).open_owned_bucket(keys.signing_key(), 0).await.unwrap();
        let current = bucket.get_policy().await.unwrap();
        let mut policy = current.to_imported();
        policy.writers.extend(current.writers);
        bucket.set_policy(&policy).await.unwrap();
    });
    laptop.get_json(&["devices", "revoke", "phone"]);
    put_file(&laptop, "later");
    let archive = laptop.get_path("archive").display().to_string();
    laptop.get_json(&["export", &archive]);
    guest.assert_failure(&["get", "later", "-", "--archive", &archive], b"", 1, "no key");
}

#[test]
fn bucket_over_its_entry_limit_accepts_revocations() {
    let cluster = TestCluster::start_minimal();
    let (laptop, _) = create_named_owner(&cluster, "laptop");
    let keys = pair_device(&cluster, &laptop, "phone").load_keys(&cluster);
    laptop.get_json(&["fund", "--lower", "--quota", "1MiB", "--writes", "1MiB"]);
    let guest_key = cluster.create_user().join_bucket(&laptop, &[]);
    block_on(async {
        let bucket = create_client(&cluster).open_owned_bucket(keys.signing_key(), 0).await.unwrap();
        let (mut policy, mut version) =
            (bucket.get_policy().await.unwrap(), read_policy_version(&bucket).await.unwrap());
        // It predicts the version of its revocation.
        policy.devices.as_mut().unwrap().version += 1;
        policy.devices.as_mut().unwrap().keys.push(keys.device_key());
        let origin = GrantOrigin {
            key: keys.device_key(),
            authors: vec![keys.device_key(); MAX_GRANT_AUTHORS],
            delegate_version: 0,
        };
        for origin_count in [MAX_POLICY_KEYS, 16, 0] {
            policy.origins = vec![origin.clone(); origin_count];
            let error = loop {
                match submit_policy(&bucket, keys.signing_key(), &policy, version + 1).await {
                    Ok(()) => version += 1,
                    Err(error) => break error,
                }
            };
            assert!(matches!(error, Error::Refused { refusal: Refusal::Limit(_), .. }), "{error}");
        }
    });
    laptop.get_json(&["devices", "revoke", "phone"]);
    laptop.assert_failure(&["grant", &cluster.create_user().get_key()], b"", 1, "written bytes");
    laptop.get_json(&["revoke", &guest_key]);
}

#[test]
fn key_that_a_device_has_granted_as_a_delegate_is_revoked() {
    let cluster = TestCluster::start_minimal();
    let (laptop, _) = create_named_owner(&cluster, "laptop");
    let keys = pair_device(&cluster, &laptop, "phone").load_keys(&cluster);
    let identity = cluster.create_user().join_bucket(&laptop, &[]).parse().unwrap();
    let delegate = bucketlog_proof::SigningKey::generate().public_key();
    block_on(async {
        let bucket = create_client(&cluster).open_owned_bucket(keys.signing_key(), 0).await.unwrap();
        let mut policy = bucket.get_policy().await.unwrap();
        policy.set_member_access(Member { identity, delegate, change_count: 0 }, policy.get_access(&identity));
        bucket.set_policy(&policy).await.unwrap();
    });
    revoke_with_enrolled(&laptop, "phone");
    assert!(!laptop.get_json(&["grants"])["writers"].as_array().unwrap().contains(&json!(delegate)));
}

#[test]
fn manager_keeps_its_appointer_in_a_request_that_differs_from_the_vault() {
    let cluster = TestCluster::start_minimal();
    let ((laptop, _), thief) = (create_named_owner(&cluster, "laptop"), cluster.create_user().get_key());
    let phone = pair_device(&cluster, &laptop, "phone");
    phone.get_json(&["manager", "set", &thief]);
    let keys = laptop.load_keys(&cluster);
    let bucket = block_on(async {
        // It stands for the target of an import, whose request has copied the delegation before its change.
        let (client, key) = (create_client(&cluster), keys.signing_key());
        let bucket = client.create_bucket(key, 1, None).await.unwrap().id();
        let delegation = Delegation { manager: thief.parse().unwrap(), operators: None };
        client.set_delegation(key, bucket, Some(delegation)).await.map(|()| bucket).unwrap()
    });
    assert_eq!(revoke_with_enrolled(&laptop, "phone")["removed_managers"], json!([thief]));
    assert_eq!(block_on(async { create_client(&cluster).get_bucket_status(bucket).await.unwrap().delegation }), None);
}

#[test]
fn manager_is_removed_only_with_the_device_that_appointed_it() {
    let cluster = TestCluster::start_minimal();
    let ((laptop, _), member) = (create_named_owner(&cluster, "laptop"), cluster.create_owner().user);
    let [phone, tablet] = ["phone", "tablet"].map(|name| pair_device(&cluster, &laptop, name));
    let manager = cluster.create_user().get_key();
    phone.get_json(&["manager", "set", &manager]);
    // Both commands copy the delegation under the tablet's signature.
    tablet.put_text("Trip/a.md", "text");
    tablet.share_folder("Trip", &member, "Trip", &[]);
    import_new_archive(&tablet, "archive");
    let buckets = [laptop.get_json(&["manager"]), laptop.get_json(&["shares"])["shares"][0].clone()];
    let buckets = buckets.map(|result| result["bucket"].as_str().unwrap().parse().unwrap());
    let list_managers = || {
        let statuses = block_on(async { create_client(&cluster).get_bucket_statuses(&buckets).await.unwrap() });
        Vec::from_iter(statuses.into_iter().filter_map(|status| Some(status?.delegation?.manager.to_string())))
    };
    revoke_with_enrolled(&laptop, "tablet");
    assert_eq!(list_managers(), [manager.as_str(); 2]);
    let result = revoke_with_enrolled(&laptop, "phone");
    assert_eq!(list_managers(), [""; 0]);
    assert_eq!(result["removed_managers"], json!([manager]));
}
