//! Seeded sequences of pairing, revocation, sharing, import, migration and offline edits by several devices, with interruptions.
//!
//! Each operation runs on its own runtime, whose end stops it like a kill. Nothing saved or queued on a current device
//! may be lost, and a revoked device may neither change anything nor decrypt a later entry.

mod shares;
mod stolen_device;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use bucketlog_client::{Archive, Bucket, Client, ClientConfig, ExportOptions, ImportOptions, MemoryStore};
use bucketlog_proof::market::MarketAction;
use bucketlog_proof::random::generate_bytes;
use bucketlog_proof::{BucketId, Credits, Genesis, Policy, Primaries};
use bucketlog_vault::device::NameRequest;
use bucketlog_vault::files::pairing::{Pairing, join_pairing};
use bucketlog_vault::files::{EntryLog, Vault, VaultOptions, devices, import_files};
use bucketlog_vault::{BucketAccess, Keys, RecoveryPhrase};
use bucketlog_vault_core::envelope::BodyKind;
use bucketlog_vault_core::keyring::Keyring;
use futures::TryStreamExt;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

use crate::harness::{LONG_TIMEOUT, TestCluster, block_on};

const STEP_COUNT: usize = 40;
const MAX_DEVICE_COUNT: usize = 4;

/// A device, or the recovery phrase.
#[derive(Clone)]
struct Device {
    name: String,
    keys: Keys,
    store: Arc<MemoryStore>,
    genesis: Genesis,
    /// The contents of the files whose edits are only in `store`, by path.
    queued_files: BTreeMap<String, String>,
}

struct Model {
    cluster: TestCluster,
    random: StdRng,
    phrase: Device,
    devices: Vec<Device>,
    /// Each revoked device, with the log's size when its revocation returned.
    revoked: Vec<(Device, u64)>,
    saved_files: BTreeMap<String, String>,
    step_number: usize,
    sharing: shares::Sharing,
}

impl Device {
    fn new(name: String, keys: Keys, genesis: &Genesis) -> Self {
        Self { name, keys, store: Arc::default(), genesis: genesis.clone(), queued_files: BTreeMap::new() }
    }

    fn create_client(&self) -> Client {
        let (append_timeout, read_timeout, migration_timeout) = (LONG_TIMEOUT, LONG_TIMEOUT, LONG_TIMEOUT);
        let config = ClientConfig { append_timeout, read_timeout, migration_timeout, ..ClientConfig::default() };
        Client::new(self.genesis.clone(), config, self.store.clone()).unwrap()
    }

    /// Opens the current bucket.
    async fn open_bucket(&self) -> Result<(Bucket, BucketAccess)> {
        let (client, key) = (self.create_client(), self.keys.signing_key());
        let bucket_index = client.follow_successors(&self.keys.owner_key(), 0, key).await?;
        let access = BucketAccess { bucket_index, ..self.keys.derive_owner_access() };
        Ok((client.open_bucket(access.bucket(), key).await?, access))
    }

    async fn open_vault(&self) -> Result<Vault> {
        let (bucket, access) = self.open_bucket().await?;
        let options = VaultOptions { store: Some(self.store.clone()), ..VaultOptions::default() };
        Ok(Vault::open(bucket, &self.keys, &access, options).await?)
    }

    async fn flush_queue(&self) -> Result<()> {
        let edits = self.open_namespace().await?.flush_queue().await?;
        Ok(edits.into_iter().try_for_each(|edit| edit.result.map(drop))?)
    }

    async fn revoke_device(&self, name: &str) -> Result<()> {
        let bucket = self.open_bucket().await?.0;
        devices::revoke_device(bucket.client(), &self.keys, name, false).await?;
        devices::finish_revocation(&bucket, &[]).await?;
        Ok(self.open_namespace().await?.finish_revocation(&[]).await.map(drop)?)
    }

    fn read_all_files(&self) -> BTreeMap<String, String> {
        block_on(async {
            let (namespace, mut files) = (self.open_namespace().await.unwrap(), BTreeMap::new());
            let items = namespace.list_tree(&Default::default(), None).await.unwrap().into_result().unwrap();
            for item in items.iter().filter(|item| !item.node.is_directory()) {
                let (contents, _) = namespace.read_versioned_file(&item.path, None).await.unwrap();
                files.insert(item.path.to_string(), String::from_utf8(contents).unwrap());
            }
            files
        })
    }
}

impl Model {
    fn start(seed: u64) -> Self {
        let cluster = TestCluster::start();
        let phrase = Device::new("phrase".into(), Keys::derive(&RecoveryPhrase::generate()), cluster.cluster.genesis());
        block_on(async { phrase.create_client().create_bucket(phrase.keys.signing_key(), 0, None).await.unwrap() });
        let (devices, revoked, saved_files) = Default::default();
        let sharing = shares::Sharing::start(&phrase.genesis);
        Self {
            sharing,
            cluster,
            random: StdRng::seed_from_u64(seed),
            phrase,
            devices,
            revoked,
            saved_files,
            step_number: 0,
        }
    }

    /// Interrupts half of the operations at a random time, and then repeats them.
    fn run_operation<T>(&mut self, description: &str, operation: impl AsyncFn() -> Result<T>) -> T {
        let delay = Duration::from_micros(10f64.powf(self.random.random_range(3.0..5.7)) as u64);
        let is_interrupted = self.random.random_bool(0.5);
        eprintln!("step {}: {description}, interrupted after {:?}", self.step_number, is_interrupted.then_some(delay));
        let first = is_interrupted.then(|| block_on(async { tokio::time::timeout(delay, operation()).await.ok() }));
        first.flatten().unwrap_or_else(|| block_on(operation())).unwrap()
    }

    fn run_step(&mut self) {
        self.step_number += 1;
        self.devices.shuffle(&mut self.random);
        self.load_member_keys();
        match (self.random.random_range(0..16), self.devices.len()) {
            (_, 0) | (0, ..MAX_DEVICE_COUNT) => self.enroll_device(false),
            (_, 1) | (1, ..MAX_DEVICE_COUNT) => self.enroll_device(true),
            (2, _) => self.revoke_device(self.devices[0].clone()),
            (3, _) => self.revoke_device(self.phrase.clone()),
            (4, _) => self.revoke_each_other(),
            (5, _) => self.import_archive(),
            (6, _) => self.migrate_bucket(),
            (7 | 8, _) => self.edit_offline(),
            (12.., _) => self.run_sharing_step(),
            _ => {
                self.edit_offline();
                self.flush_queue(0);
            }
        }
        self.assert_saved_files(self.devices.last().unwrap());
        self.revoked.last().into_iter().for_each(|(device, _)| self.assert_no_access(device));
    }

    fn enroll_device(&mut self, is_paired: bool) {
        let (name, seed) = (format!("device-{}", self.step_number), generate_bytes());
        let (request, genesis) =
            (NameRequest { name: name.parse().unwrap(), allows_suffix: false }, self.phrase.genesis.clone());
        let parent = if is_paired { self.devices[0].clone() } else { self.phrase.clone() };
        let credential = self.run_operation(&format!("{} enrolls {name}", parent.name), async || {
            let ((bucket, access), options) = (parent.open_bucket().await?, VaultOptions::default());
            let (client, index) = (bucket.client(), access.bucket_index);
            if !is_paired {
                return Ok(devices::enroll_device(client, &parent.keys, index, (seed, &request), options)
                    .await?
                    .credential);
            }
            let pairing = Pairing::start(client, &parent.keys).await?;
            let (code, new_client) =
                (pairing.code, Device::new(name.clone(), parent.keys.clone(), &genesis).create_client());
            let joining = join_pairing(&new_client, &code, seed, &request);
            Ok(tokio::try_join!(joining, pairing.finish(client, &parent.keys, index, options))?.0.credential)
        });
        self.devices.push(Device::new(name, credential.to_keys(), &genesis));
    }

    fn revoke_device(&mut self, revoker: Device) {
        let device = self.devices.pop().unwrap();
        self.run_operation(&format!("{} revokes {}", revoker.name, device.name), async || {
            revoker.revoke_device(&device.name).await
        });
        self.record_revocation(device);
    }

    fn revoke_each_other(&mut self) {
        let [first, second] = [0, 1].map(|index| self.devices[index].clone());
        eprintln!("step {}: {} and {} revoke each other", self.step_number, first.name, second.name);
        let results =
            block_on(async { tokio::join!(first.revoke_device(&second.name), second.revoke_device(&first.name)) });
        assert_ne!(results.0.is_ok(), results.1.is_ok(), "{results:?}");
        let device = self.devices.remove(usize::from(results.0.is_ok()));
        self.record_revocation(device);
    }

    fn record_revocation(&mut self, device: Device) {
        let size = block_on(async { self.phrase.open_bucket().await.unwrap().0.head().await.unwrap().checkpoint.size });
        self.record_share_revocation(&device);
        self.revoked.push((device, size));
    }

    /// Another device's write or a revocation may lie between the export and the import.
    fn import_archive(&mut self) {
        let (device, directory) = (self.devices[0].clone(), tempfile::tempdir().unwrap());
        let path = directory.path().join("archive");
        self.run_operation(&format!("{} exports", device.name), async || {
            let (bucket, is_metadata) = (device.open_bucket().await?.0, |_: &[u8]| false);
            let shares = device.open_namespace().await?.list_own_shares(false).await?.into_iter();
            let shares = futures::future::ok(
                shares.map(|share| (share.access.bucket_index, share.bucket, is_metadata)).collect(),
            );
            Ok(bucket.export_with_shares(&path, ExportOptions::default(), is_metadata, shares, |_| ()).await?)
        });
        match self.random.random_range(0..3) {
            0 => self.flush_queue(1),
            1 => self.revoke_device(device.clone()),
            _ => {}
        }
        let (archive, options) =
            (Archive::open(&path).unwrap(), ImportOptions { replaced_index: Some(0), ..Default::default() });
        self.run_operation(&format!("{} imports", device.name), async || {
            import_files(&device.create_client(), &archive, &device.keys, options, |_| ()).await?;
            for index in archive.list_share_indexes() {
                let options = ImportOptions { replaced_index: Some(index), ..options };
                import_files(&device.create_client(), &archive.open_share(index)?, &device.keys, options, |_| ())
                    .await?;
            }
            Ok(())
        });
    }

    fn migrate_bucket(&mut self) {
        let device = self.devices[0].clone();
        let listings = block_on(async { device.create_client().list_listings().await.unwrap() });
        let mut providers = Vec::from_iter(listings.iter().map(|listing| listing.id()));
        providers.shuffle(&mut self.random);
        let primaries = Primaries(*providers.first_chunk().unwrap());
        self.run_operation(&format!("{} migrates", device.name), async || {
            for share in device.open_namespace().await?.list_own_shares(false).await? {
                share.bucket.migrate(primaries, |_| ()).await?;
            }
            Ok(device.open_bucket().await?.0.migrate(primaries, |_| ()).await.map(drop)?)
        });
    }

    fn edit_offline(&mut self) {
        let directory = self.select_directory();
        let (path, contents) =
            (format!("{directory}note-{}", self.step_number), format!("text {}", self.random.random::<u64>()));
        let device = &mut self.devices[0];
        eprintln!("step {}: {} edits {path}", self.step_number, device.name);
        block_on(async {
            let vault = device.open_vault().await.unwrap();
            // A note is for another user's folder only if its device knows that folder.
            if directory == "peer/" {
                vault.refresh().await.unwrap();
            }
            let mut document = vault.create_document(&path.parse().unwrap());
            document.queue_contents(contents.clone()).await.unwrap();
        });
        device.queued_files.insert(path, contents);
    }

    fn flush_queue(&mut self, index: usize) {
        let device = self.devices[index].clone();
        self.run_operation(&format!("{} flushes", device.name), async || device.flush_queue().await);
        self.saved_files.append(&mut self.devices[index].queued_files);
    }

    fn assert_saved_files(&self, device: &Device) {
        assert_eq!(device.read_all_files(), self.saved_files, "on {}", device.name);
    }

    /// It tries the current bucket and each replaced one.
    fn assert_no_access(&self, device: &Device) {
        let (key, owner) = (device.keys.signing_key(), device.keys.owner_key());
        block_on(async {
            let (client, last_index) =
                (device.create_client(), self.phrase.open_bucket().await.unwrap().1.bucket_index);
            let transfer = MarketAction::Transfer { recipient: key.public_key(), amount: Credits(1) };
            assert!(client.execute_action(key, transfer).await.is_err());
            assert!(client.create_bucket(key, last_index + 100, None).await.is_err());
            assert!(device.revoke_device(&self.devices[0].name).await.is_err());
            let assert_refused = async |index| {
                let bucket = client.open_bucket(BucketId::derive(&owner, index), key).await.unwrap();
                let results = tokio::join!(bucket.append(b"blob".to_vec()), bucket.read(0), bucket.delete(Some(0..1)));
                assert!(matches!(results, (Err(_), Err(_), Err(_))), "{} in bucket {index}", device.name);
                assert!(bucket.set_policy(&Policy::default()).await.is_err());
                assert!(client.delete_bucket(key, bucket.id()).await.is_err());
            };
            futures::future::join_all((0..=last_index).map(assert_refused)).await;
        });
    }

    /// Gives the keys of each revoked device the whole log, as a dishonest provider could.
    fn assert_later_entries_are_secret(&self) {
        let (bucket_id, access, entries) = block_on(async {
            let (bucket, access) = self.phrase.open_bucket().await.unwrap();
            let size = bucket.fetch_size().await.unwrap();
            (bucket.id(), access, EntryLog::read_entries(&bucket, 0..size).try_collect::<Vec<_>>().await.unwrap())
        });
        for (device, size) in &self.revoked {
            let mut keyring = Keyring::for_bucket(&device.keys, &access, &device.genesis.network_id(), bucket_id);
            entries.iter().for_each(|entry| keyring.apply_entry(entry));
            let has_contents =
                |blob| keyring.open_header(blob).is_some_and(|header| !matches!(header.body_kind, BodyKind::Keys));
            let later = Vec::from_iter(entries[*size as usize..].iter().filter(|entry| has_contents(&entry.blob)));
            assert!(!later.is_empty());
            for entry in later {
                assert!(
                    keyring.decrypt_entry(entry.sequence, &entry.blob).is_err(),
                    "{}: {}",
                    device.name,
                    entry.sequence
                );
            }
        }
    }
}

fn run_model(seed: u64) {
    let mut model = Model::start(seed);
    (0..STEP_COUNT).for_each(|_| model.run_step());
    model.step_number += 1;
    model.assert_shares_exclude_revoked_devices();
    // The check of the vault's log needs an entry there.
    model.write_file(&model.devices[0].clone(), "private", "last");
    model.edit_offline();
    (0..model.devices.len()).for_each(|index| model.flush_queue(index));
    // The primaries must have the devices on their disks.
    model.cluster.kill_all();
    model.cluster.start_all();
    model.enroll_device(false);
    model.devices.iter().chain([&model.phrase]).for_each(|device| model.assert_saved_files(device));
    model.revoked.iter().for_each(|(device, _)| model.assert_no_access(device));
    model.assert_peer_files();
    model.assert_later_entries_are_secret();
}

/// `DEVICE_MODEL_SEED` selects the first seed.
#[test]
fn saved_files_stay_and_revoked_devices_regain_nothing() {
    let first_seed: u64 = std::env::var("DEVICE_MODEL_SEED").map_or(1, |text| text.parse().unwrap());
    std::thread::scope(|scope| {
        for seed in first_seed..first_seed + 2 {
            std::thread::Builder::new()
                .name(format!("seed {seed}"))
                .spawn_scoped(scope, move || run_model(seed))
                .unwrap();
        }
    });
}
