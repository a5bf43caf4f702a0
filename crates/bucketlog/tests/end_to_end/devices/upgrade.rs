//! Revocations in buckets whose grants and members release 0.4 has stored. `record_access.sh` describes the users.

use bucketlog_client::{Client, ClientConfig};
use bucketlog_proof::BucketId;
use serde_json::json;

use super::*;
use crate::stored_formats::{DATA_DIRECTORY, RunningCluster, create_user, run_tar};

struct Fixture {
    _cluster: RunningCluster,
    root: User,
    laptop: User,
    phone: User,
    friend: User,
    guest: User,
}

impl Fixture {
    fn start() -> Self {
        let root = create_user();
        run_tar(root.home.path(), &["-xzf", &format!("{DATA_DIRECTORY}/access-0.4.tar.gz")]);
        // Any other test's cluster may have the relays' ports on the default address. The nodes have this one.
        let relays_file = root.get_path("cluster/relays.json");
        fs::write(&relays_file, fs::read_to_string(&relays_file).unwrap().replace("127.0.0.1", "127.66.76.1")).unwrap();
        let [laptop, phone, friend, guest] = ["laptop", "phone", "friend", "guest"].map(|name| {
            let user = User::new(root.network_file.clone());
            fs::rename(root.get_path(name).join(".local"), user.get_path(".local")).unwrap();
            user
        });
        Self { _cluster: RunningCluster::start(&root), root, laptop, phone, friend, guest }
    }

    /// Returns the group key that the phone has, and a client.
    fn load_phone_key(&self) -> (SigningKey, Client) {
        let genesis: bucketlog_proof::Genesis =
            serde_json::from_slice(&fs::read(self.root.network_file.as_ref().unwrap()).unwrap()).unwrap();
        let keys = Profile::new(self.phone.get_path(PROFILE)).load_keys(&genesis.network_id()).unwrap().unwrap();
        let client = Client::new(genesis, ClientConfig::default(), Arc::new(bucketlog_client::MemoryStore::default()));
        (keys.to_member_keys(None).signing_key().clone(), client.unwrap())
    }

    fn get_friends_bucket(&self, path: &str) -> BucketId {
        let shares = self.friend.get_json(&["shares"])["shares"].as_array().unwrap().clone();
        shares.iter().find(|share| share["path"] == path).unwrap()["bucket"].as_str().unwrap().parse().unwrap()
    }

    fn can_read(&self, path: &str, key: &SigningKey) -> bool {
        let bucket = self.get_friends_bucket(path);
        block_on(async { self.load_phone_key().1.open_bucket(bucket, key).await.unwrap().read(0).await.is_ok() })
    }
}

#[test]
fn grants_of_release_0_4_work_until_a_revocation_removes_those_without_authors() {
    let fixture = Fixture::start();
    let Fixture { root, laptop, friend, guest, .. } = &fixture;
    let archive = root.get_path("vault.archive").display().to_string();
    assert_eq!(laptop.get_stdout(&["get", "Own/file", "-", "--archive", &archive], b""), b"Own");
    assert_eq!(
        [guest.get_text("private"), friend.get_text("Own/file"), laptop.get_text("Trip/file")],
        ["private", "Own", "Trip"]
    );
    let group_key = block_on(async { fixture.load_phone_key().0 });
    assert_eq!(["Trip", "Dropped"].map(|path| fixture.can_read(path, &group_key)), [true; 2]);

    // A repeated grant gets an author.
    laptop.get_json(&["share", "Own", &friend.get_key()]);
    let result = laptop.get_json(&["devices", "revoke", "phone", "--with-enrolled"]);
    assert_eq!([&result["revoked_keys"], &result["left_folders"]], [&json!([guest.get_key()]), &json!(["Trip"])]);
    assert_eq!(result["removed_managers"], json!([guest.get_key()]));
    assert_eq!(["Trip", "Dropped"].map(|path| fixture.can_read(path, &group_key)), [false; 2]);
    friend.share_folder("Trip", laptop, "Trip", &[]);
    for (writer, reader, path) in [(laptop, friend, "Own/later"), (friend, laptop, "Trip/later")] {
        writer.put_text(path, "later");
        assert_eq!(reader.get_text(path), "later");
    }
}

#[test]
fn revocation_fails_if_the_device_has_replaced_the_delegate_of_an_unregistered_member() {
    let fixture = Fixture::start();
    let (stolen_key, bucket) = (SigningKey::generate(), fixture.get_friends_bucket("Trip"));
    block_on(async {
        let (key, client) = fixture.load_phone_key();
        let bucket = client.open_bucket(bucket, &key).await.unwrap();
        let policy = bucket.get_policy().await.unwrap().replace_delegate(&key.public_key(), stolen_key.public_key());
        submit_policy(&bucket, &key, &policy.unwrap(), read_policy_version(&bucket).await.unwrap() + 1).await.unwrap();
    });
    fixture.laptop.assert_failure(&["devices", "revoke", "phone"], b"", 1, "unfinished in the shared folder Trip");
    let phrase = fs::read(fixture.root.get_path("phrase")).unwrap();
    fixture.laptop.get_stdout(&["devices", "revoke", "phone", "--use-phrase"], &phrase);
    assert!(!fixture.can_read("Trip", &stolen_key));
    assert_eq!(fixture.laptop.get_text("Trip/file"), "Trip");
}

#[test]
fn revocation_with_the_phrase_leaves_a_folder_from_which_an_unregistered_member_was_removed() {
    let fixture = Fixture::start();
    let (laptop, bucket) = (&fixture.laptop, fixture.get_friends_bucket("Trip"));
    block_on(async {
        let client = fixture.load_phone_key().1;
        let keys = Profile::new(fixture.friend.get_path(PROFILE)).load_keys(client.network_id()).unwrap().unwrap();
        let bucket = client.open_bucket(bucket, keys.signing_key()).await.unwrap();
        // Release 0.4 removes a member without the ledger.
        let mut policy = bucket.get_policy().await.unwrap();
        policy.set_member_access(policy.members[0], None);
        let version = read_policy_version(&bucket).await.unwrap() + 1;
        submit_policy(&bucket, keys.signing_key(), &policy, version).await.unwrap();
    });
    laptop.assert_failure(&["devices", "revoke", "phone"], b"", 1, "unfinished in the shared folder Trip");
    let phrase = fs::read(fixture.root.get_path("phrase")).unwrap();
    let output =
        String::from_utf8(laptop.get_stdout(&["devices", "revoke", "phone", "--use-phrase"], &phrase)).unwrap();
    assert!(output.contains("Left the shared folder \"Trip\""), "{output}");
    laptop.get_json(&["devices", "revoke", "phone"]);
}
