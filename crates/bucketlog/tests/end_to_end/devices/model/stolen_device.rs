//! Seeded sequences in which a stolen device and its descendants do whatever the SDK permits, between honest grants,
//! invitations and imports. After the revocation, none of their keys reads, writes, moves or decrypts.

use bucketlog_proof::devices::FIRST_SHARED_BUCKET_INDEX;
use bucketlog_proof::devices::{DeviceConsent, DeviceOperation, MemberRegistration};
use bucketlog_proof::market::Delegation;
use bucketlog_proof::policy::{GrantOrigin, KeyAccess, Member, Successor};
use bucketlog_proof::{PublicKey, SigningKey};
use bucketlog_vault::DeviceCredential;
use rand::seq::IndexedRandom;

use super::super::{read_policy_version, submit_policy};
use super::*;

const STOLEN_STEP_COUNT: usize = 40;
const OWN_FOLDER: &str = "own";
const PEER_FOLDER: &str = "peer";

struct Scenario {
    random: StdRng,
    honest: Device,
    peer: Device,
    /// The stolen device and those of its descendants that are not revoked.
    stolen_devices: Vec<Device>,
    /// Every key that the thief has had.
    stolen_keys: Vec<Keys>,
    /// The guests of the vault that the revocation must keep.
    honest_guests: Vec<PublicKey>,
    invitation: String,
}

/// Returns the ID and the access of each of the user's current buckets, the vault's first.
async fn list_own_buckets(device: &Device) -> Result<Vec<BucketAccess>> {
    let (bucket, access) = device.open_bucket().await?;
    let indexes = bucket.client().list_share_indexes(&access.owner).await?;
    let shares = indexes.into_iter().map(|index| bucketlog_vault::files::derive_bucket_access(&device.keys, index));
    Ok([access].into_iter().chain(shares).collect())
}

async fn create_user(name: &str, genesis: &Genesis) -> Result<Device> {
    let user = Device::new(name.into(), Keys::derive(&RecoveryPhrase::generate()), genesis);
    user.create_client().create_bucket(user.keys.signing_key(), 0, None).await?;
    Ok(user)
}

async fn enroll_with_phrase(phrase: &Device, name: &str) -> Result<Device> {
    let (client, request) = (phrase.create_client(), NameRequest { name: name.parse()?, allows_suffix: false });
    let enrolled =
        devices::enroll_device(&client, &phrase.keys, 0, (generate_bytes(), &request), VaultOptions::default());
    Ok(Device::new(name.into(), enrolled.await?.credential.to_keys(), &phrase.genesis))
}

async fn import_new_archive(device: &Device) -> Result<()> {
    let (directory, bucket) = (tempfile::tempdir()?, device.open_bucket().await?.0);
    let (path, is_metadata) = (directory.path().join("archive"), |_: &[u8]| false);
    bucket
        .export_with_shares(&path, ExportOptions::default(), is_metadata, futures::future::ok(Vec::new()), |_| ())
        .await?;
    let options = ImportOptions { replaced_index: Some(0), ..Default::default() };
    Ok(import_files(bucket.client(), &Archive::open(&path)?, &device.keys, options, |_| ()).await.map(drop)?)
}

impl Scenario {
    async fn start(genesis: &Genesis, seed: u64) -> Result<Self> {
        let (phrase, peer) = (create_user("phrase", genesis).await?, create_user("peer", genesis).await?);
        let (honest, stolen) =
            (enroll_with_phrase(&phrase, "honest").await?, enroll_with_phrase(&phrase, "stolen").await?);
        let mut invitation = String::new();
        for (owner, member, folder) in [(&honest, &peer, OWN_FOLDER), (&peer, &honest, PEER_FOLDER)] {
            let namespace = owner.open_namespace().await?;
            namespace.write_file(&format!("{folder}/first").parse()?, "first", None).await?;
            invitation = namespace.share_folder(&folder.parse()?, member.keys.owner_key(), KeyAccess::Write).await?;
        }
        let (random, stolen_keys) = (StdRng::seed_from_u64(seed), vec![stolen.keys.clone()]);
        Ok(Self {
            random,
            honest,
            peer,
            stolen_devices: vec![stolen],
            stolen_keys,
            honest_guests: Vec::new(),
            invitation,
        })
    }

    fn create_stolen_key(&mut self) -> PublicKey {
        self.stolen_keys.push(Keys::derive(&RecoveryPhrase::generate()));
        self.stolen_keys.last().unwrap().owner_key()
    }

    async fn run_honest_step(&mut self, step: u32) -> Result<()> {
        match step {
            0 => import_new_archive(&self.honest).await?,
            1 => {
                let namespace = self.honest.open_namespace().await?;
                // The stolen device may have made the folder unreadable until its owner's next write.
                namespace.accept_share(&self.invitation, &PEER_FOLDER.parse()?, None).await.ok();
            }
            2 => drop(self.peer.open_namespace().await?.write_file(&"peer/first".parse()?, "first", None).await?),
            _ => {
                let guest = SigningKey::generate().public_key();
                self.honest.open_bucket().await?.0.grant_writer(guest).await?;
                self.honest_guests.push(guest);
            }
        }
        Ok(())
    }

    async fn run_stolen_step(&mut self, step: u32) -> Result<()> {
        let device = self.stolen_devices.choose(&mut self.random).unwrap().clone();
        let (client, keys, key) = (device.create_client(), &device.keys, device.keys.signing_key());
        let set = client.get_device_set(keys.owner_key()).await?.unwrap();
        let access = list_own_buckets(&device).await?.choose(&mut self.random).unwrap().clone();
        let bucket = client.open_bucket(access.bucket(), key).await?;
        let (is_vault, member_keys) =
            (access.bucket_index < FIRST_SHARED_BUCKET_INDEX, devices::load_member_keys(&client, keys).await?);
        self.stolen_keys.push(member_keys.clone());
        match step {
            0 => drop(bucket.grant_deleter(self.create_stolen_key()).await?),
            1 => {
                let (seed, group) = (generate_bytes(), keys.open_group(&set).unwrap());
                let consent = DeviceConsent::sign(&SigningKey::from_seed(&seed), client.network_id(), keys.owner_key());
                let enrollment = keys.build_enrollment(consent, &format!("child-{}", set.version).parse()?, &group);
                client.execute_device_operation(key, DeviceOperation::Enroll(enrollment.into())).await?;
                let secrets = keys.derive_device_secrets(*client.network_id(), 0, Vec::new(), group);
                let child = Device::new("child".into(), DeviceCredential { seed, secrets }.to_keys(), &device.genesis);
                for access in list_own_buckets(&device).await? {
                    client.open_bucket(access.bucket(), child.keys.signing_key()).await?.wait_for_enrollment().await;
                }
                self.stolen_keys.push(child.keys.clone());
                self.stolen_devices.push(child);
            }
            2 => {
                // It revokes another stolen device, if there is one, and leaves the policies outdated.
                let index = self.stolen_devices.iter().position(|other| other.keys.device_key() != keys.device_key());
                let revoked = Vec::from_iter(index.map(|index| self.stolen_devices.remove(index).keys.device_key()));
                client
                    .execute_device_operation(
                        key,
                        DeviceOperation::Revoke(keys.build_revocation(&set, &revoked).into()),
                    )
                    .await?;
                self.stolen_keys.push(devices::load_member_keys(&client, keys).await?);
            }
            3 => {
                let delegation = Delegation { manager: self.create_stolen_key(), operators: None };
                client.set_delegation(key, bucket.id(), Some(delegation)).await?;
            }
            4 => {
                import_new_archive(&device).await?;
                self.honest_guests.clear();
            }
            5 => {
                let identities = vec![self.create_stolen_key()];
                let registration = MemberRegistration { bucket: bucket.id(), policy_version: u64::MAX, identities };
                client.execute_device_operation(key, DeviceOperation::RegisterMembers(registration)).await?;
            }
            6 => {
                let folder = BucketId::derive(&self.peer.keys.owner_key(), FIRST_SHARED_BUCKET_INDEX);
                devices::update_bucket_keys(&client, keys, folder).await?;
                let (key, delegate) = (member_keys.signing_key(), self.create_stolen_key());
                let folder = client.open_bucket(folder, key).await?;
                folder.wait_for_enrollment().await;
                let policy = folder.get_policy().await?.replace_delegate(&key.public_key(), delegate).unwrap();
                submit_policy(&folder, key, &policy, read_policy_version(&folder).await? + 1).await?;
            }
            _ => {
                let previous = bucket.get_policy().await?;
                let policy = self.forge_policy(previous.clone(), &access, keys.device_key());
                let result = submit_policy(&bucket, key, &policy, read_policy_version(&bucket).await? + 1).await;
                eprintln!("the forged policy has the result {result:?}");
                // The device may also revoke honest grants, or make itself their author.
                let [before, after] =
                    [previous, policy].map(|policy| policy.extract_grants(&access.owner).list_grants());
                let is_kept =
                    |guest: &PublicKey| before.iter().any(|grant| grant.origin.key == *guest && after.contains(grant));
                self.honest_guests.retain(|guest| !is_vault || result.is_err() || is_kept(guest));
            }
        }
        Ok(())
    }

    fn forge_policy(&mut self, mut policy: Policy, access: &BucketAccess, writer: PublicKey) -> Policy {
        let (key, honest_key) = (self.create_stolen_key(), self.honest.keys.device_key());
        let identity = policy.writers.choose(&mut self.random).copied().unwrap_or(self.peer.keys.owner_key());
        let member = Member { identity, delegate: key, change_count: 0 };
        let mut forged_key = key;
        match self.random.random_range(0..7) {
            0 => policy.members.push(member),
            1 => {
                policy.set_member_access(member, Some(KeyAccess::Write));
                forged_key = identity;
            }
            2 => policy.devices.iter_mut().for_each(|devices| devices.keys.push(key)),
            3 => policy.devices.iter_mut().for_each(|devices| devices.group_key = key),
            _ => policy.set_access(key, Some(KeyAccess::Delete)),
        }
        let authors = [vec![], vec![honest_key], vec![access.owner], vec![honest_key, writer]]
            .choose(&mut self.random)
            .unwrap()
            .clone();
        policy.set_origin(GrantOrigin { key: forged_key, authors, delegate_version: 0 });
        let fence = Successor { replaced_bucket: access.bucket(), bucket_index: access.bucket_index };
        let mut marked = match self.random.random_range(0..8) {
            0 => policy.to_imported(),
            1 => policy.to_inactive(),
            2 => Policy { successor: Some(fence.into()), ..policy.to_inactive() },
            _ => return policy,
        };
        marked.writers.push(key);
        marked
    }

    /// Does what `devices revoke --with-enrolled` does.
    async fn revoke_stolen_device(&self) -> Result<()> {
        let (bucket, keys) = (self.honest.open_bucket().await?.0, &self.honest.keys);
        let revoked = devices::revoke_device(bucket.client(), keys, "stolen", true).await?;
        let granters = Vec::from_iter(revoked.iter().map(|device| device.key));
        bucket.client().remove_managers_appointed_by(keys.signing_key(), &granters).await?;
        let namespace = self.honest.open_namespace().await?;
        let (_, shares) =
            tokio::try_join!(devices::finish_revocation(&bucket, &granters), namespace.finish_revocation(&granters))?;
        assert_eq!(shares.warnings, [""; 0]);
        Ok(())
    }

    /// Has `owner` write the file `path` in the bucket of `access`, and gives each stolen key the whole log.
    async fn assert_excluded(&self, owner: &Device, access: &BucketAccess, path: &str) -> Result<()> {
        let client = owner.create_client();
        let bucket = client.open_bucket(access.bucket(), owner.keys.signing_key()).await?;
        let size = bucket.fetch_size().await? as usize;
        owner.open_namespace().await?.write_file(&path.parse()?, "later", None).await?;
        let entries: Vec<_> = EntryLog::read_entries(&bucket, 0..bucket.fetch_size().await?).try_collect().await?;
        for keys in &self.stolen_keys {
            let handle = Device::new("thief".into(), keys.clone(), &owner.genesis).create_client();
            let handle = handle.open_bucket(bucket.id(), keys.signing_key()).await?;
            assert!(
                matches!(tokio::join!(handle.append(b"blob".to_vec()), handle.read(0)), (Err(_), Err(_))),
                "{path}"
            );
            let mut keyring = Keyring::for_bucket(keys, access, client.network_id(), bucket.id());
            entries.iter().for_each(|entry| keyring.apply_entry(entry));
            let has_contents =
                |blob| keyring.open_header(blob).is_some_and(|header| !matches!(header.body_kind, BodyKind::Keys));
            let later = Vec::from_iter(entries[size..].iter().filter(|entry| has_contents(&entry.blob)));
            assert!(!later.is_empty());
            assert!(later.iter().all(|entry| keyring.decrypt_entry(entry.sequence, &entry.blob).is_err()), "{path}");
        }
        Ok(())
    }

    async fn assert_only_honest_access(&self) -> Result<()> {
        let (own, peers) = (list_own_buckets(&self.honest).await?, list_own_buckets(&self.peer).await?);
        self.assert_excluded(&self.honest, &own[0], "later").await?;
        self.assert_excluded(&self.honest, &own[1], "own/later").await?;
        self.assert_excluded(&self.peer, &peers[1], "peer/later").await?;
        let (vault, namespace) = (self.honest.open_bucket().await?.0, self.honest.open_namespace().await?);
        for index in (0..=own[0].bucket_index).chain([own[1].bucket_index]) {
            assert_eq!(
                vault.client().get_bucket_status(BucketId::derive(&own[0].owner, index)).await?.delegation,
                None
            );
        }
        let policy = vault.get_policy().await?;
        assert!(self.honest_guests.iter().all(|guest| policy.writers.contains(guest)), "{policy:?}");
        let folder = vault.client().open_bucket(own[1].bucket(), self.honest.keys.signing_key()).await?;
        let registered = vault.client().list_registered_members(folder.id()).await?.unwrap();
        assert!(folder.get_policy().await?.members.iter().all(|member| registered.contains(&member.identity)));
        namespace.accept_share(&self.invitation, &PEER_FOLDER.parse()?, None).await?;
        assert_eq!(namespace.read_versioned_file(&"peer/later".parse()?, None).await?.0, b"later");
        Ok(())
    }
}

async fn run_scenario(genesis: &Genesis, seed: u64) -> Result<()> {
    let mut scenario = Scenario::start(genesis, seed).await?;
    for _ in 0..STOLEN_STEP_COUNT {
        let step = scenario.random.random_range(0..20);
        eprintln!("seed {seed}: step {step}");
        match step {
            ..6 => Box::pin(scenario.run_honest_step(step)).await?,
            _ => Box::pin(scenario.run_stolen_step(step - 6)).await?,
        }
    }
    Box::pin(scenario.revoke_stolen_device()).await?;
    Box::pin(scenario.assert_only_honest_access()).await
}

/// `DEVICE_MODEL_SEED` selects the first seed.
#[test]
fn revocation_with_enrolled_leaves_access_only_to_honest_keys() {
    let first_seed: u64 = std::env::var("DEVICE_MODEL_SEED").map_or(1, |text| text.parse().unwrap());
    let cluster = TestCluster::start_minimal();
    let genesis = cluster.cluster.genesis();
    std::thread::scope(|scope| {
        for seed in first_seed..first_seed + 4 {
            let run_seed = move || block_on(run_scenario(genesis, seed)).unwrap();
            std::thread::Builder::new().name(format!("seed {seed}")).spawn_scoped(scope, run_seed).unwrap();
        }
    });
}
