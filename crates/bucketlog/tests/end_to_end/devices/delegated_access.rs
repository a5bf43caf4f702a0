//! `devices revoke --with-enrolled` removes the grants and the managers that the revoked devices have added.

use bucketlog_proof::policy::Member;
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
fn grant_from_a_deleted_bucket_is_revoked() {
    let cluster = TestCluster::start_minimal();
    let (laptop, _) = create_named_owner(&cluster, "laptop");
    let phone = pair_device(&cluster, &laptop, "phone");
    let guest_key = cluster.create_user().join_bucket(&phone, &[]);
    let bucket = laptop.get_json(&["head"])["bucket"].clone();
    import_new_archive(&laptop, "archive");
    laptop.get_json(&["delete-bucket", bucket.as_str().unwrap()]);
    let friend_key = cluster.create_user().join_bucket(&laptop, &[]);
    assert_eq!(revoke_with_enrolled(&laptop, "phone")["revoked_keys"], json!([guest_key]));
    assert_eq!(laptop.get_json(&["grants"])["writers"], json!([friend_key]));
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
