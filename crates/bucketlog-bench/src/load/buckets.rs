//! The simulated users' buckets. Each has its own new key, so runs and generators never share a bucket.

use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bucketlog::cluster::Cluster;
use bucketlog::files::load_key;
use bucketlog::node::KEY_FILE_NAME;
use bucketlog_client::{Bucket, Client, Error, KnownCheckpoint};
use bucketlog_proof::authenticator::WriterSecret;
use bucketlog_proof::market::{Delegation, DelegationRequest, ManagementOperation};
use bucketlog_proof::{
    BucketId, BucketRecord, BucketRequest, Operation, Primaries, ProviderRecord, SignedEntry, SigningKey, Transaction,
    WriterKey,
};
use bucketlog_rpc::ledger::Outcome;
use futures::future::try_join_all;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::trace::Placement;
use crate::devices::DeviceId;
use crate::progress::create_progress_bar;
use crate::retry::retry_for;

const CREATION_BATCH_SIZE: usize = 2048;
const MAX_CONCURRENT_BATCHES: usize = 8;
const MAX_CONCURRENT_KEY_FETCHES: usize = 1024;
const MAX_DESTINATION_ATTEMPTS: usize = 8;
const MAX_REPLAY_COUNT: usize = 256;
const FEED_TIMEOUT: Duration = Duration::from_secs(300);

pub struct BucketTable {
    client: Client,
    /// They share the devices of each bucket with `client`.
    other_clients: OnceLock<Vec<Client>>,
    providers: Vec<ProviderRecord>,
    /// Cached, because deriving a key costs as much as signing with it.
    keys: Vec<SigningKey>,
    placements: Vec<[u16; 3]>,
    payer: SigningKey,
    replay_entries: Vec<Mutex<Option<SignedEntry>>>,
    writer_keys: OnceLock<WriterKeyTable>,
}

struct WriterKeyTable {
    /// Those of each bucket's first primaries.
    keys: Vec<[WriterKey; 3]>,
    keyless_fraction: f64,
}

impl BucketTable {
    /// Creates a bucket for each of `numbers`, and returns when every provider has learned of its buckets.
    pub async fn create(
        client: Client,
        payer: Option<&SigningKey>,
        providers: Vec<ProviderRecord>,
        numbers: &[u64],
        placement: &Placement,
        seed: u64,
    ) -> Result<Arc<Self>> {
        let operators: std::collections::BTreeSet<_> = providers.iter().map(|record| record.operator).collect();
        ensure!(operators.len() >= 3, "the network has {} active operators, expected at least 3", operators.len());
        if let Some(index) = placement.values().flatten().find(|index| usize::from(**index) >= providers.len()) {
            anyhow::bail!("the placement names provider {index}, but the network has {} active ones", providers.len());
        }
        let mut random = SmallRng::seed_from_u64(seed);
        let mut placements = Vec::with_capacity(numbers.len() + providers.len());
        for number in numbers {
            let first = random.random_range(0..providers.len());
            placements.push(*placement.get(number).unwrap_or(&choose_primaries(&providers, first, &mut random)));
        }
        // Feeds are ordered, so a provider that knows a bucket created last knows all earlier ones.
        placements.extend((0..providers.len()).map(|first| choose_primaries(&providers, first, &mut random)));
        let marker_indexes = numbers.len()..placements.len();
        let mut table = Self {
            client,
            other_clients: OnceLock::new(),
            providers,
            keys: Vec::with_capacity(placements.len()),
            placements,
            payer: payer.cloned().unwrap_or_else(SigningKey::generate),
            replay_entries: (0..MAX_REPLAY_COUNT).map(|_| Mutex::default()).collect(),
            writer_keys: OnceLock::new(),
        };
        table.create_range(0..numbers.len()).await?;
        table.create_range(marker_indexes.clone()).await?;
        try_join_all(marker_indexes.map(|index| table.wait_for_first_primary(index as u32))).await?;
        Ok(Arc::new(table))
    }

    /// Computes every owner's writer keys, which a returning device has stored, from the key files of the providers of `cluster`.
    pub fn derive_writer_keys(&self, cluster: &Cluster, keyless_fraction: f64) -> Result<()> {
        let load_secret = |record: &ProviderRecord| {
            let node = cluster.nodes().iter().find(|node| node.id == record.provider);
            let node = node.with_context(|| format!("provider {} is not in the cluster", record.provider))?;
            Ok(WriterSecret::derive(&load_key(&node.directory.join(KEY_FILE_NAME))?, self.client.network_id()))
        };
        let secrets = self.providers.iter().map(load_secret).collect::<Result<Vec<_>>>()?;
        let derive_keys = |(key, indexes): (&SigningKey, &[u16; 3])| {
            indexes.map(|index| secrets[usize::from(index)].derive_writer_key(&key.public_key()))
        };
        let keys = self.keys.iter().zip(&self.placements).map(derive_keys).collect();
        self.writer_keys.get_or_init(|| WriterKeyTable { keys, keyless_fraction });
        Ok(())
    }

    /// Asks the providers for the same keys, which takes over a minute for 3 million buckets.
    pub async fn fetch_writer_keys(self: &Arc<Self>, keyless_fraction: f64) -> Result<()> {
        let progress = create_progress_bar("fetching writer keys", self.keys.len());
        let fetch_keys = |index| {
            let table = self.clone();
            tokio::spawn(async move {
                let bucket = table.attach_bucket(index, None);
                let keys = retry_for(FEED_TIMEOUT, || bucket.fetch_writer_keys()).await?;
                Ok::<_, Error>(std::array::from_fn(|index| keys[index].1))
            })
        };
        let mut results = stream::iter(0..self.get_count()).map(fetch_keys).buffered(MAX_CONCURRENT_KEY_FETCHES);
        let mut keys = Vec::with_capacity(self.keys.len());
        while let Some(result) = results.next().await {
            keys.push(result?.context("cannot fetch writer keys")?);
            progress.inc(1);
        }
        self.writer_keys.get_or_init(|| WriterKeyTable { keys, keyless_fraction });
        Ok(())
    }

    /// Gives `bucket`, a handle of bucket `index`, its fetched writer keys, unless it is drawn to lack them.
    pub fn insert_writer_keys(&self, index: u32, bucket: &Bucket) {
        if let Some(table) = self.writer_keys.get().filter(|table| !rand::random_bool(table.keyless_fraction)) {
            bucket.insert_writer_keys(self.get_primaries(index as usize).0.into_iter().zip(table.keys[index as usize]));
        }
    }

    /// Has every owner make the payer its bucket's manager.
    pub async fn delegate_buckets(self: &Arc<Self>) -> Result<()> {
        let progress = create_progress_bar("delegating buckets", self.keys.len());
        let delegation = self.client.build_default_delegation(self.payer.public_key()).await?;
        let delegate_batch = |start: usize| {
            let range = start..self.keys.len().min(start + CREATION_BATCH_SIZE);
            tokio::spawn(self.clone().delegate_range(range, delegation.clone()))
        };
        let starts = (0..self.keys.len()).step_by(CREATION_BATCH_SIZE);
        let mut batches = stream::iter(starts).map(delegate_batch).buffered(MAX_CONCURRENT_BATCHES);
        while let Some(result) = batches.next().await {
            result?.context("cannot delegate buckets")?;
            progress.inc(CREATION_BATCH_SIZE as u64);
        }
        Ok(())
    }

    async fn delegate_range(self: Arc<Self>, range: Range<usize>, delegation: Delegation) -> Result<()> {
        let table = self.clone();
        let sign_transaction = move || {
            let (network, version) = (table.client.network_id(), DelegationRequest::FIRST_VERSION);
            let sign_request = |index: usize| {
                DelegationRequest::sign(
                    &table.keys[index],
                    network,
                    table.get_bucket_id(index as u32),
                    version,
                    Some(&delegation),
                )
            };
            let requests = range.map(sign_request).collect();
            let operation = ManagementOperation::Delegate { delegation: Some(delegation), requests };
            Transaction::sign(Operation::Management(operation), &table.payer, network)
        };
        let outcome = self.client.ledger().submit(&tokio::task::spawn_blocking(sign_transaction).await?).await?;
        let Outcome::Items(results) = outcome else { anyhow::bail!("unexpected outcome {outcome:?}") };
        results.into_iter().collect::<Result<(), _>>().map_err(anyhow::Error::msg)
    }

    /// Includes one bucket per provider that takes no load.
    pub fn get_count(&self) -> u32 {
        self.keys.len() as u32
    }

    pub fn payer(&self) -> &SigningKey {
        &self.payer
    }

    /// Returns a new client handle, which has seen `known`.
    pub fn attach_bucket(&self, index: u32, known: Option<KnownCheckpoint>) -> Bucket {
        self.attach_record(index, self.get_first_record(index), known)
    }

    pub fn get_first_record(&self, index: u32) -> BucketRecord {
        let owner = self.keys[index as usize].public_key();
        let primaries = self.get_primaries(index as usize);
        BucketRecord { bucket: self.get_bucket_id(index), owner, epoch: 0, primaries }
    }

    pub fn set_other_clients(&self, clients: Vec<Client>) {
        self.other_clients.get_or_init(|| clients);
    }

    /// Opens a bucket with the stored state of `client`.
    pub async fn open_bucket(&self, client: &Client, index: u32) -> Result<Bucket, Error> {
        client.open_bucket(self.get_bucket_id(index), &self.keys[index as usize]).await
    }

    pub fn get_bucket_id(&self, index: u32) -> BucketId {
        BucketId::derive(&self.keys[index as usize].public_key(), 0)
    }

    pub fn providers(&self) -> &[ProviderRecord] {
        &self.providers
    }

    pub fn client(&self) -> &Client {
        &self.client
    }

    /// Like [`Self::attach_bucket`], for a client that has learned the later `record`.
    pub fn attach_record(&self, index: u32, record: BucketRecord, known: Option<KnownCheckpoint>) -> Bucket {
        self.attach_device((index, 0), record, known)
    }

    /// Like [`Self::attach_record`], with the client of `device`.
    pub fn attach_device(
        &self,
        (index, device): DeviceId,
        record: BucketRecord,
        known: Option<KnownCheckpoint>,
    ) -> Bucket {
        let other_clients = self.other_clients.get().map_or(&[][..], Vec::as_slice);
        let client_index = device as usize % (1 + other_clients.len());
        let client = client_index.checked_sub(1).map_or(&self.client, |index| &other_clients[index]);
        let key = self.keys[index as usize].clone();
        match known {
            Some(known) => client.resume_bucket(record, key, known),
            None => client.attach_bucket(record, key, None),
        }
    }

    /// Keeps `entry` for a replay after the run, if it is the first of one of the first [`MAX_REPLAY_COUNT`] buckets.
    pub fn keep_replay_entry(&self, index: u32, entry: &SignedEntry) {
        if let Some(slot) = self.replay_entries.get(index as usize) {
            slot.lock().get_or_insert_with(|| entry.clone());
        }
    }

    pub fn take_replay_entry(&self, index: u32) -> Option<SignedEntry> {
        self.replay_entries.get(index as usize)?.lock().take()
    }

    /// Returns the providers of `indexes`, or else random ones that are not exactly `current`.
    pub fn select_destination(
        &self,
        indexes: Option<[u16; 3]>,
        current: &Primaries,
        random: &mut SmallRng,
    ) -> Result<Primaries> {
        let mut choose_random =
            || choose_primaries(&self.providers, random.random_range(0..self.providers.len()), random);
        let candidates =
            indexes.map_or_else(|| [(); MAX_DESTINATION_ATTEMPTS].map(|()| choose_random()), |indexes| [indexes; _]);
        let to_primaries = |indexes: [u16; 3]| -> Result<_> {
            let records = indexes.map(|index| self.providers.get(usize::from(index)));
            let [Some(first), Some(second), Some(third)] = records else {
                anyhow::bail!(
                    "a migration names providers {indexes:?}, but the network has {} active ones",
                    self.providers.len()
                );
            };
            Ok(Primaries([first.provider, second.provider, third.provider]))
        };
        let is_different = |primaries: &Primaries| primaries.0.iter().any(|provider| !current.0.contains(provider));
        candidates.into_iter().flat_map(to_primaries).find(is_different).map_or_else(|| to_primaries(candidates[0]), Ok)
    }

    pub fn find_provider_indexes(&self, primaries: &Primaries) -> Result<[usize; 3]> {
        let indexes = primaries.0.map(|provider| self.providers.iter().position(|record| record.provider == provider));
        let [Some(first), Some(second), Some(third)] = indexes else {
            anyhow::bail!("{primaries:?} includes a provider that registered after the run started");
        };
        Ok([first, second, third])
    }

    /// Returns the primaries of the bucket's first epoch.
    pub fn get_provider_indexes(&self, index: u32) -> [usize; 3] {
        self.placements[index as usize].map(usize::from)
    }

    fn get_primaries(&self, index: usize) -> Primaries {
        Primaries(self.placements[index].map(|provider_index| self.providers[usize::from(provider_index)].provider))
    }

    async fn create_range(&mut self, range: Range<usize>) -> Result<()> {
        let progress = create_progress_bar("creating buckets", range.len());
        let create_batch = |start: usize| {
            let primaries = (start..range.end.min(start + CREATION_BATCH_SIZE)).map(|index| self.get_primaries(index));
            tokio::spawn(create_batch(self.client.clone(), self.payer.clone(), primaries.collect()))
        };
        let starts = range.clone().step_by(CREATION_BATCH_SIZE);
        let mut batches = stream::iter(starts).map(create_batch).buffered(MAX_CONCURRENT_BATCHES);
        let mut keys = Vec::with_capacity(range.len());
        while let Some(batch) = batches.next().await {
            keys.extend(batch?.context("cannot create buckets")?);
            progress.set_position(keys.len() as u64);
        }
        drop(batches);
        self.keys.append(&mut keys);
        Ok(())
    }

    async fn wait_for_first_primary(&self, index: u32) -> Result<()> {
        let provider = self.get_primaries(index as usize).0[0];
        let bucket = self.attach_bucket(index, None).pin_provider(provider)?;
        let result = retry_for(FEED_TIMEOUT, || bucket.read_latest()).await;
        result.map(drop).with_context(|| format!("provider {provider} does not serve a new bucket"))
    }
}

/// Adds two random providers of other operators to `first`.
fn choose_primaries(providers: &[ProviderRecord], first: usize, random: &mut SmallRng) -> [u16; 3] {
    loop {
        let indexes = [first, random.random_range(0..providers.len()), random.random_range(0..providers.len())];
        let [first, second, third] = indexes.map(|index| &providers[index].operator);
        if first != second && first != third && second != third {
            return indexes.map(|index| index as u16);
        }
    }
}

async fn create_batch(client: Client, payer: SigningKey, placements: Vec<Primaries>) -> Result<Vec<SigningKey>> {
    let network = *client.network_id();
    let sign_request = move |primaries| {
        let key = SigningKey::generate();
        (BucketRequest::sign(&key, &network, 0, primaries), key)
    };
    let (requests, keys) =
        tokio::task::spawn_blocking(move || placements.into_iter().map(sign_request).unzip()).await?;
    for result in client.create_buckets(&payer, requests).await? {
        result?;
    }
    Ok(keys)
}
