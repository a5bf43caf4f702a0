//! A member's revocation reaches every folder of another user, whatever the vault lists and whoever the delegate is.

use bucketlog::cluster::Role;
use bucketlog_client::{Error, Refusal};
use bucketlog_proof::BucketId;
use bucketlog_proof::devices::{DeviceOperation, GroupKey, MemberKey, Revocation};
use bucketlog_vault::files::devices::load_member_keys;

use super::*;

/// The folder Trip of `owner`, to which the user of `laptop` and `phone` is invited.
struct Fixture {
    cluster: TestCluster,
    owner: User,
    laptop: User,
    phone: User,
    invitation: String,
    bucket: BucketId,
    /// The group key that `phone` has had since its enrollment.
    group_key: SigningKey,
}

impl Fixture {
    fn start() -> Self {
        let cluster = TestCluster::start_minimal();
        let (owner, (laptop, _)) = (cluster.create_owner().user, create_named_owner(&cluster, "laptop"));
        let phone = pair_device(&cluster, &laptop, "phone");
        owner.put_text("Trip/earlier", "earlier");
        let invitation =
            owner.get_json(&["share", "Trip", &laptop.get_key()])["invitation"].as_str().unwrap().to_owned();
        let bucket = owner.get_json(&["shares"])["shares"][0]["bucket"].as_str().unwrap().parse().unwrap();
        let group_key = phone.load_keys(&cluster).to_member_keys(None).signing_key().clone();
        Self { cluster, owner, laptop, phone, invitation, bucket, group_key }
    }

    fn accept_invitation(&self) {
        self.laptop.get_json(&["accept", &self.invitation, "Trip"]);
    }

    async fn open_bucket(&self, key: &SigningKey) -> Bucket {
        create_client(&self.cluster).open_bucket(self.bucket, key).await.unwrap()
    }

    /// Revokes the phone. The primaries must then refuse `key`, and the policy must give it no file key.
    fn assert_revocation_excludes(&self, key: &SigningKey) {
        self.laptop.get_json(&["devices", "revoke", "phone"]);
        block_on(async {
            assert!(self.open_bucket(key).await.read(0).await.is_err());
            let owner_keys = self.owner.load_keys(&self.cluster);
            let policy = self.open_bucket(owner_keys.signing_key()).await.get_policy().await.unwrap();
            assert!(!policy.may_decrypt(&owner_keys.owner_key(), &key.public_key()));
        });
        self.owner.put_text("Trip/later", "later");
        self.accept_invitation();
        assert_eq!(
            ["earlier", "later"].map(|name| self.laptop.get_text(&format!("Trip/{name}"))),
            ["earlier", "later"]
        );
        self.laptop.put_text("Trip/reply", "reply");
    }
}

#[test]
fn revocation_covers_an_invitation_that_is_not_accepted_yet() {
    let fixture = Fixture::start();
    fixture.assert_revocation_excludes(&fixture.group_key);
}

#[test]
fn revocation_covers_a_folder_that_a_rollback_has_dropped() {
    let fixture = Fixture::start();
    let bucket = fixture.laptop.get_json(&["export", "archive"])["bucket"].clone();
    fixture.accept_invitation();
    fixture.laptop.get_json(&["import", "archive", "--roll-back"]);
    fixture.laptop.get_json(&["delete-bucket", bucket.as_str().unwrap()]);
    fixture.assert_revocation_excludes(&fixture.group_key);
}

#[test]
fn revocation_replaces_a_delegate_that_the_device_has_chosen_and_has_used_up() {
    let fixture = Fixture::start();
    fixture.accept_invitation();
    let mut key = fixture.group_key.clone();
    block_on(async {
        let bucket = fixture.open_bucket(&key).await;
        let (mut policy, mut version) =
            (bucket.get_policy().await.unwrap(), read_policy_version(&bucket).await.unwrap());
        let identity = policy.members[0].identity;
        loop {
            let next_key = SigningKey::generate();
            let Some(next) = policy.replace_delegate(&fixture.group_key.public_key(), next_key.public_key()) else {
                break;
            };
            submit_policy(&bucket, &fixture.group_key, &next, version + 1).await.unwrap();
            (policy, version, key) = (next, version + 1, next_key);
            assert!(fixture.open_bucket(&key).await.read(0).await.is_err());
            if policy.members[0].change_count < 16 {
                let claim = policy.claim_delegate(&MemberKey {
                    identity,
                    group_key: fixture.group_key.public_key(),
                    version: 0,
                });
                (policy, version) = (claim.unwrap(), version + 1);
                submit_policy(&bucket, &fixture.group_key, &policy, version).await.unwrap();
            }
        }
        assert_eq!(policy.members[0].change_count, 16);
    });
    fixture.assert_revocation_excludes(&key);
}

#[test]
fn primaries_refuse_a_replaced_group_key_before_the_policy_changes() {
    let fixture = Fixture::start();
    // The owner's import and a restart must both keep the registration.
    fixture.owner.get_json(&["export", "archive"]);
    fixture.owner.get_json(&["import", "archive"]);
    let bucket = fixture.owner.get_json(&["shares"])["shares"][0]["bucket"].as_str().unwrap().parse().unwrap();
    assert_ne!(bucket, fixture.bucket);
    let fixture = Fixture { bucket, ..fixture };
    let (keys, phone_key) =
        (fixture.laptop.load_keys(&fixture.cluster), fixture.phone.load_keys(&fixture.cluster).device_key());
    block_on(async {
        let (client, bucket) = (create_client(&fixture.cluster), fixture.open_bucket(&fixture.group_key).await);
        bucket.read(0).await.unwrap();
        let revocation =
            keys.build_revocation(&client.get_device_set(keys.owner_key()).await.unwrap().unwrap(), &[phone_key]);
        client.execute_device_operation(keys.signing_key(), DeviceOperation::Revoke(revocation.into())).await.unwrap();
        let member_keys = load_member_keys(&client, &keys).await.unwrap();
        fixture.open_bucket(member_keys.signing_key()).await.wait_for_enrollment().await;
    });
    fixture.cluster.kill_all();
    fixture.cluster.start_all();
    block_on(async {
        let bucket = fixture.open_bucket(&fixture.group_key).await;
        for result in [bucket.read(0).await.map(drop), bucket.append(b"blob".to_vec()).await.map(drop)] {
            assert!(matches!(result, Err(Error::Refused { refusal: Refusal::Unauthorized, .. })), "{result:?}");
        }
    });
    fixture.assert_revocation_excludes(&fixture.group_key);
}

#[test]
fn revocation_leaves_only_the_folders_that_the_device_has_accepted() {
    let fixture = Fixture::start();
    let (laptop, thief) = (&fixture.laptop, fixture.cluster.create_owner().user);
    fixture.accept_invitation();
    thief.put_text("Notes/first", "first");
    thief.share_folder("Notes", &fixture.phone, "Notes", &[]);
    let result = laptop.get_json(&["devices", "revoke", "phone", "--with-enrolled"]);
    assert_eq!(result["left_folders"], serde_json::json!(["Notes"]));
    laptop.put_text("Notes/secret", "secret");
    thief.assert_failure(&["get", "Notes/secret", "-"], b"", 1, "does not exist");
    assert_eq!(laptop.get_text("Trip/earlier"), "earlier");
}

#[test]
fn rollback_and_switch_reattach_no_folder_that_a_revocation_has_left() {
    let fixture = Fixture::start();
    let (laptop, thief) = (&fixture.laptop, fixture.cluster.create_owner().user);
    // The revocation of a device that was not stolen keeps the folder that it has accepted.
    pair_device(&fixture.cluster, laptop, "tablet").get_json(&["accept", &fixture.invitation, "Trip"]);
    laptop.get_json(&["devices", "revoke", "tablet"]);
    thief.put_text("Notes/first", "first");
    thief.share_folder("Notes", &fixture.phone, "Notes", &[]);
    laptop.get_json(&["export", "archive"]);
    laptop.get_json(&["import", "archive"]);
    laptop.get_json(&["devices", "revoke", "phone", "--with-enrolled"]);
    for arguments in [["import", "archive", "--roll-back"], ["switch", "--bucket-index", "0"]] {
        let output = laptop.run_command(&arguments, b"");
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success() && stderr.contains("left the shared folder \"Notes\""), "{stderr}");
        laptop.put_text("Notes/secret", "secret");
        thief.assert_failure(&["get", "Notes/secret", "-"], b"", 1, "does not exist");
        assert_eq!(laptop.get_text("Trip/earlier"), "earlier");
    }
}

#[test]
fn member_replaces_a_group_key_that_the_ledger_has_withdrawn() {
    let fixture = Fixture::start();
    fixture.accept_invitation();
    fixture.laptop.get_json(&["devices", "revoke", "phone"]);
    let keys = fixture.laptop.load_keys(&fixture.cluster);
    block_on(async {
        let (client, owner) = (create_client(&fixture.cluster), keys.owner_key());
        let set = client.get_device_set(owner).await.unwrap().unwrap();
        // This is the state after the late restoration of a revocation.
        let sealed_secrets = set.devices.iter().map(|device| (device.key, device.sealed_secret.clone())).collect();
        let group = GroupKey { key: owner, ..set.group.clone() };
        let operation = DeviceOperation::Revoke(Revocation { version: set.version, group, sealed_secrets }.into());
        client.execute_device_operation(keys.signing_key(), operation).await.unwrap();
        let member_keys = load_member_keys(&client, &keys).await.unwrap();
        let rotated = client.get_device_set(owner).await.unwrap().unwrap();
        assert_eq!(member_keys.signing_key().public_key(), rotated.group.key);
        assert!(![owner, set.group.key].contains(&rotated.group.key));
        assert!(keys.open_group(&rotated).unwrap().list_signing_keys().any(|key| key.public_key() == set.group.key));
    });
    assert_eq!(fixture.laptop.get_text("Trip/earlier"), "earlier");
    fixture.assert_revocation_excludes(&fixture.group_key);
}

#[test]
fn unavailable_folder_fails_a_revocation_whether_or_not_the_user_has_accepted_it() {
    let cluster = TestCluster::start();
    let providers = cluster.cluster.get_nodes(Role::Provider).map(|node| (node.id.to_string(), node.name.clone()));
    let (ids, names): (Vec<_>, Vec<_>) = providers.unzip();
    let [laptop, owner] = [&ids[..3], &ids[3..6]].map(|ids| {
        let user = cluster.create_user();
        user.get_json(&["init", "--providers", &ids.join(",")]);
        user
    });
    pair_device(&cluster, &laptop, "phone");
    owner.put_text("Offer/file", "text");
    owner.get_json(&["share", "Offer", &laptop.get_key()]);
    owner.put_text("Trip/file", "text");
    owner.share_folder("Trip", &laptop, "Trip", &[]);
    names[3..5].iter().for_each(|name| cluster.kill_node(name));
    let output = laptop.run_command(&["devices", "revoke", "phone", "--timeout", "5s"], b"");
    assert_failure(&output, 4, "unfinished in the shared folder Trip");
    assert_failure(&output, 4, "to which this user is invited");
    assert_eq!(String::from_utf8_lossy(&output.stderr).matches("unfinished in").count(), 2);
    cluster.start_all();
    laptop.get_json(&["devices", "revoke", "phone"]);
}
