//! Reads a bucket through the providers' salvage service, which answers the owner from any copy.

mod gaps;
mod tail;

use bucketlog_proof::salvage::{SalvageContent, SalvageResponse};
use bucketlog_proof::{
    BucketRecord, Checkpoint, CollapsedRun, DirectVerifier, Entry, ProviderId, SignedCheckpoint, VerifiedCheckpoint,
    VerifyError, decode,
};
use bucketlog_protocol::api::{FetchRequest, Refusal};
use bucketlog_rpc::ledger::BucketEntry;
use bucketlog_rpc::proto::Payload;
use bucketlog_rpc::proto::salvage_client::SalvageClient;
use bucketlog_rpc::{Channel, MAX_MESSAGE_BYTES, ProviderError, TlsIdentity, connect_through, describe_status};
use foldhash::HashMap;
use futures::future::{join_all, select_ok};
use futures::stream::{self, StreamExt};
use parking_lot::Mutex;
use tokio::time::timeout;

pub(super) use self::tail::{OpenRound, Tail};
use crate::optional_requests::{REPLACEMENT_TIMEOUT, try_within};
use crate::{Bucket, Error, Failure, InputError, LogEntry, ProviderFailures, UnavailableCause, VerifiedHead};

const EPOCH_LOOKUP_CONCURRENCY: usize = 32;
/// A page may take this many times `read_timeout`, so that a slow link can carry the largest one.
const PAGE_TIMEOUT_FACTOR: u32 = 12;

/// The copies of one bucket that answer.
pub(super) struct Copies {
    bucket: Bucket,
    /// The copy with the highest checkpoint is first.
    connections: Vec<(ProviderId, SalvageClient<Channel>)>,
    /// The providers that still index their copies, which may be the longest.
    unready: ProviderFailures,
    /// The checkpoint of each copy that has answered, from the highest on.
    heads: Vec<(ProviderId, VerifiedHead)>,
    /// The proposed entries that follow each of `heads`, once an entry has been reported as lost.
    proposals: Option<Vec<(Checkpoint, Vec<Entry>)>>,
    /// `None` while the ledger is unreachable.
    ledger_entry: Option<BucketEntry>,
    /// By epoch. A failure is kept too, because it takes a timeout while the ledger is down.
    records: Mutex<HashMap<u32, Result<BucketRecord, Error>>>,
}

/// What follows a prefix of the log.
pub(super) enum Page {
    Entries(Vec<LogEntry>),
    /// One entry that no copy can return.
    Lost(CollapsedRun),
}

impl Copies {
    /// Learns the active epoch if the ledger answers, and connects to no copy.
    pub async fn query_ledger(bucket: &Bucket) -> Self {
        let ledger_entry = bucket.shared().fetch_bucket_entry(&bucket.state).await.ok();
        Self {
            bucket: bucket.clone(),
            connections: Vec::new(),
            heads: Vec::new(),
            proposals: None,
            unready: ProviderFailures::default(),
            ledger_entry,
            records: Mutex::default(),
        }
    }

    /// Asks the current and former primaries for their checkpoints, and returns the highest too.
    pub async fn find(bucket: &Bucket) -> Result<(Self, VerifiedHead), Error> {
        let (mut copies, mut failures) = Self::connect_copies(bucket).await?;
        let Some(head) = copies.select_head(u64::MAX).await? else {
            failures.extend(copies.connections.iter().map(|(provider, _)| (*provider, describe_empty_copy())));
            return Err(UnavailableCause::Provider(ProviderFailures(failures)).into());
        };
        Ok((copies, head))
    }

    /// Returns the failures of the providers that do not answer too.
    async fn connect_copies(bucket: &Bucket) -> Result<(Self, Vec<(ProviderId, Failure)>), Error> {
        let record = bucket.record();
        if record.owner != bucket.key.account_key() {
            return Err(InputError::SalvageByOtherKey { bucket: record.bucket }.into());
        }
        let mut copies = Self::query_ledger(bucket).await;
        let record = bucket.record();
        let mut providers = record.primaries.0.to_vec();
        // Any former primary may be unreleased, or may have missed its release.
        let former_epochs: Vec<u32> = match copies.ledger_entry {
            Some(_) => (0..record.epoch).collect(),
            None => bucket.list_stored_epochs().await?,
        };
        let lookups = stream::iter(former_epochs).map(|epoch| copies.get_record(epoch));
        let records: Vec<_> = lookups.buffer_unordered(EPOCH_LOOKUP_CONCURRENCY).boxed().collect().await;
        providers.extend(records.into_iter().flatten().flat_map(|record| record.primaries.0));
        providers.sort_unstable();
        providers.dedup();
        let results = join_all(providers.iter().map(|provider| copies.connect(provider))).await;
        let (mut found, mut failures) = (Vec::new(), Vec::new());
        for (provider, result) in providers.into_iter().zip(results) {
            match result {
                Ok((connection, verified)) => found.push((verified, (provider, connection))),
                Err(failure) => failures.push((provider, failure)),
            }
        }
        let is_unready = |(_, failure): &&(_, Failure)| *failure == Refusal::CatchingUp.into();
        copies.unready.0.extend(failures.iter().filter(is_unready).cloned());
        found.sort_by_key(|(verified, _)| std::cmp::Reverse(verified.as_ref().map(|item| item.checkpoint().round)));
        for (verified, (provider, connection)) in found {
            let signed = verified.map(VerifiedCheckpoint::into_signed);
            let checkpoint = signed.as_ref().map_or(Checkpoint::initial(record.bucket), |signed| signed.checkpoint);
            copies.heads.push((provider, VerifiedHead { policy_hash: None, checkpoint, signed }));
            copies.connections.push((provider, connection));
        }
        Ok((copies, failures))
    }

    /// Asks the connected copies for their checkpoints again, and returns the highest one that any has stated.
    async fn refresh_heads(&mut self) -> VerifiedHead {
        let results = join_all(self.connections.iter().map(|(_, connection)| self.call(connection, 0, 0))).await;
        for ((provider, _), result) in self.connections.iter().zip(results) {
            if let Ok((Some(verified), _)) = result
                && let Some((_, head)) = self.heads.iter_mut().find(|(other, _)| other == provider)
                && verified.checkpoint().round > head.checkpoint.round
            {
                (head.checkpoint, head.signed) = (*verified.checkpoint(), Some(verified.into_signed()));
            }
        }
        self.heads.sort_by_key(|(_, head)| std::cmp::Reverse(head.checkpoint.round));
        self.connections.sort_by_key(|(provider, _)| self.heads.iter().position(|(other, _)| other == provider));
        let checkpoint = Checkpoint::initial(self.bucket.id());
        self.heads
            .first()
            .map_or(VerifiedHead { policy_hash: None, checkpoint, signed: None }, |(_, head)| head.clone())
    }

    /// Lists the current primaries whose copies have answered.
    pub fn list_primaries(&self) -> Vec<ProviderId> {
        let has_answered = |primary: &ProviderId| self.heads.iter().any(|(provider, _)| provider == primary);
        self.bucket.record().primaries.0.into_iter().filter(has_answered).collect()
    }

    /// Returns true if a copy that, with the ledger, holds or shows every saved round is not ahead of `head`.
    ///
    /// That is a current primary's that serves ordinary reads, which it refuses while it may have forgotten a vote. It may
    /// have recovered since it stated its checkpoint, so only a later [`Self::read_log_end`] shows its proposals.
    pub async fn is_intact_head(&self, head: &Checkpoint) -> bool {
        let (Bucket { client, key, .. }, primaries) = (&self.bucket, self.list_primaries());
        if self.ledger_entry.is_none() || primaries.is_empty() {
            return false;
        }
        // A primary that is behind the known checkpoint answers only a handle without state.
        let stateless = client.attach_bucket(self.bucket.record(), key.clone(), None);
        let read_head = |provider| {
            let pinned = stateless.pin_provider(provider);
            Box::pin(async move { pinned?.read_any_head().await })
        };
        let answer = try_within(REPLACEMENT_TIMEOUT, select_ok(primaries.into_iter().map(read_head))).await;
        answer.is_some_and(|(intact, _)| intact.checkpoint.round <= head.round)
    }

    /// Disconnects the copies with more than `max_size` entries, and returns the highest checkpoint of the others.
    pub async fn select_head(&mut self, max_size: u64) -> Result<Option<VerifiedHead>, Error> {
        let heads = Vec::from_iter(self.heads.iter().filter(|(_, head)| head.checkpoint.size <= max_size));
        self.connections.retain(|(provider, _)| heads.iter().any(|(other, _)| other == provider));
        let Some((_, head)) = heads.first() else { return Ok(None) };
        // An empty provider is never taken for an empty bucket.
        Ok((head.signed.is_some() || self.read_open_round(head.checkpoint).await?.has_writes()).then(|| head.clone()))
    }

    /// Fails if a copy will answer only later.
    pub fn check_readiness(&self) -> Result<(), Error> {
        if self.unready.0.is_empty() { Ok(()) } else { Err(UnavailableCause::Provider(self.unready.clone()).into()) }
    }

    /// Returns entries of `checkpoint` from `first_sequence` on, from the first copy that has them.
    pub async fn read_page(&mut self, first_sequence: u64, checkpoint: &Checkpoint) -> Result<Page, Error> {
        let (mut lost, mut failures) = (Vec::new(), Vec::new());
        for (index, (provider, connection)) in self.connections.iter().enumerate() {
            match self.read_copy(connection, first_sequence, checkpoint).await {
                Ok(Some(page @ Page::Entries(_))) => {
                    // A copy that fails or stalls is not asked first again.
                    self.connections.rotate_left(index);
                    return Ok(page);
                }
                Ok(Some(Page::Lost(run))) => lost.push(run),
                Ok(None) => {}
                Err(failure) => failures.push((*provider, failure)),
            }
        }
        let shortest = lost.into_iter().min_by_key(|run| run.bounds.sequences.end);
        if let Some(run) = &shortest
            && let Some(entries) = self.find_proposed_entries(run, checkpoint).await?
        {
            return Ok(Page::Entries(entries));
        }
        Ok(shortest.map(Page::Lost).ok_or(UnavailableCause::Provider(ProviderFailures(failures)))?)
    }

    async fn read_copy(
        &self,
        connection: &SalvageClient<Channel>,
        first_sequence: u64,
        checkpoint: &Checkpoint,
    ) -> Result<Option<Page>, Failure> {
        let (verified, content) = self.call(connection, first_sequence, checkpoint.size - first_sequence).await?;
        let verified = verified.ok_or_else(describe_empty_copy)?;
        Ok(match content {
            SalvageContent::None => None,
            SalvageContent::Lost(entry) => Some(Page::Lost(entry.verify(&verified, first_sequence)?)),
            SalvageContent::LostRun(run) => Some(Page::Lost(run.verify(&verified, first_sequence)?)),
            SalvageContent::Range(range) => {
                range.verify(&verified, first_sequence)?;
                let entries = range.into_entries(first_sequence..checkpoint.size).into_iter();
                let entries: Vec<_> = entries.map(|entry| LogEntry::new(entry, *verified.checkpoint())).collect();
                (!entries.is_empty()).then_some(Page::Entries(entries))
            }
        })
    }

    async fn connect(
        &self,
        provider: &ProviderId,
    ) -> Result<(SalvageClient<Channel>, Option<VerifiedCheckpoint>), Failure> {
        let client = &self.bucket.client;
        let address = client.get_provider_address(provider).await.map_err(to_unreachable)?;
        let identity = TlsIdentity::new(&self.bucket.key, *client.network_id());
        let channel = connect_through(client.shared().config.connector.clone(), &identity, &address, *provider);
        let connection = SalvageClient::new(channel).max_decoding_message_size(MAX_MESSAGE_BYTES);
        self.call(&connection, 0, 0).await.map(|(verified, _)| (connection, verified))
    }

    async fn call(
        &self,
        connection: &SalvageClient<Channel>,
        first_sequence: u64,
        max_count: u64,
    ) -> Result<(Option<VerifiedCheckpoint>, SalvageContent), Failure> {
        let (client, bucket, mut connection) = (&self.bucket.client, self.bucket.id(), connection.clone());
        let data = bucketlog_rpc::encode_bytes(&FetchRequest { bucket, first_sequence, max_count });
        let duration = client.shared().config.read_timeout * if max_count > 0 { PAGE_TIMEOUT_FACTOR } else { 1 };
        let response = timeout(duration, connection.read(Payload { data })).await.map_err(to_unreachable)?;
        let payload = response.map_err(to_failure)?.into_inner();
        let SalvageResponse { checkpoint, content } = decode(&payload.data)?;
        let Some(signed) = checkpoint else { return Ok((None, content)) };
        Ok((Some(self.verify_checkpoint(signed).await?), content))
    }

    async fn verify_checkpoint(&self, signed: SignedCheckpoint) -> Result<VerifiedCheckpoint, Failure> {
        let record = self.get_record(signed.checkpoint.epoch).await.map_err(to_unreachable)?;
        Ok(signed.verify(self.bucket.client.network_id(), &self.bucket.id(), &record.primaries, &DirectVerifier)?)
    }

    async fn get_record(&self, epoch: u32) -> Result<BucketRecord, Error> {
        if let Some(result) = self.records.lock().get(&epoch) {
            return result.clone();
        }
        let (bucket, genesis) = (self.bucket.id(), self.bucket.client.genesis());
        let result = (self.bucket.get_record_proof(epoch).await)
            .and_then(|proof| proof.verify_bucket(&bucket, genesis, &DirectVerifier).map_err(Error::from_ledger_proof));
        self.records.lock().insert(epoch, result.clone());
        result
    }
}

impl Bucket {
    /// Returns true if an intact primary and the ledger show that no entry is saved. It needs the owner's key, but no majority.
    pub async fn is_known_empty(&self) -> bool {
        let Ok((mut copies, _)) = Copies::connect_copies(self).await else { return false };
        let head = Checkpoint::initial(self.id());
        copies.is_intact_head(&head).await && copies.read_log_end().await.is_ok_and(|(_, round)| round.is_log_empty())
    }
}

fn to_failure(status: bucketlog_rpc::Status) -> Failure {
    let description = describe_status(&status);
    match status.into() {
        ProviderError::Refused(refusal @ Refusal::CatchingUp) => refusal.into(),
        _ => Failure::Unreachable(description),
    }
}

fn to_unreachable(error: impl ToString) -> Failure {
    Failure::Unreachable(error.to_string())
}

fn describe_empty_copy() -> Failure {
    VerifyError::Malformed { format: "copy", reason: "it is empty".into() }.into()
}
