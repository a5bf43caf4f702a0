//! The bucket handle and its writes. Its reads are in [`crate::read`].

use std::fmt;
use std::sync::Arc;

use bucketlog_proof::error::{check_field, check_limit};
use bucketlog_proof::limits::{MAX_BLOB_BYTES, MAX_ENTRIES_PER_SIGNATURE, MAX_ROUND_BYTES};
use bucketlog_proof::{
    BucketId, BucketRecord, Checkpoint, Entry, EntryKind, ProviderId, SignedEntry, SigningKey, WriteId,
};
use bucketlog_runtime::time::{SystemTime, UNIX_EPOCH};
use bytes::Bytes;

use crate::append::Submission;
use crate::client::Shared;
use crate::state::BucketState;
use crate::{AppendObserver, Client, Error, InputError, KnownCheckpoint, PendingAppend, Saved};

/// Returns a new write ID, which consists of the current time and 40 random bits.
pub fn generate_write_id() -> WriteId {
    let unix_time = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
    WriteId::from_time(unix_time.as_micros() as u64, bucketlog_proof::random::generate_bytes())
}

/// One key's access to one bucket. It has no task, timer or connection of its own, and its clones share its state.
#[derive(Clone)]
pub struct Bucket {
    pub(crate) client: Client,
    pub(crate) key: SigningKey,
    pub(crate) state: Arc<BucketState>,
    /// The only primary that serves this handle's reads.
    pub(crate) pinned_provider: Option<ProviderId>,
}

impl Bucket {
    /// Returns the bucket's ID.
    pub fn id(&self) -> BucketId {
        self.state.id
    }

    /// Returns the bucket's owner, and its primaries in the latest epoch that this handle knows.
    pub fn record(&self) -> BucketRecord {
        self.state.verified.get_record()
    }

    /// Returns the highest checkpoint that this handle has verified. Every later read extends it.
    pub fn get_known_checkpoint(&self) -> Checkpoint {
        self.state.verified.get_checkpoint()
    }

    /// Returns the same with its peaks, for [`Client::resume_bucket`].
    pub fn get_checkpoint_with_peaks(&self) -> KnownCheckpoint {
        self.state.verified.get_checkpoint_with_peaks()
    }

    /// Returns a handle that reads entries and proofs from `provider` only, without failover.
    pub fn pin_provider(&self, provider: ProviderId) -> Result<Self, Error> {
        check_primary(&provider, &self.record())?;
        Ok(Self { pinned_provider: Some(provider), ..self.clone() })
    }

    /// Appends `blob` under a new write ID, and returns once it is saved.
    ///
    /// To retry after [`Error::Unavailable`] without a duplicate, use [`Self::sign_blob`] and [`Self::submit`].
    pub async fn append(&self, blob: impl Into<Bytes>) -> Result<Saved, Error> {
        self.submit(self.sign_blob(generate_write_id(), blob.into())?).await?.await
    }

    /// Appends `blobs` under new write IDs, as [`Self::submit_batch`] does.
    pub async fn append_batch(&self, blobs: Vec<Bytes>) -> Result<Vec<Saved>, Error> {
        self.submit_batch(self.sign_blobs(blobs.into_iter().map(|blob| (generate_write_id(), blob)).collect())?).await
    }

    /// Signs `blob`. Equal arguments and key give the same entry, which the log contains at most once.
    pub fn sign_blob(&self, write_id: WriteId, blob: Bytes) -> Result<SignedEntry, Error> {
        self.sign_entry(EntryKind::Blob, write_id, blob)
    }

    /// Signs `blobs` with one signature per 1,024 of them.
    pub fn sign_blobs(&self, blobs: Vec<(WriteId, Bytes)>) -> Result<Vec<SignedEntry>, Error> {
        let mut signed = Vec::with_capacity(blobs.len());
        for chunk in blobs.chunks(MAX_ENTRIES_PER_SIGNATURE) {
            let entries =
                chunk.iter().map(|(write_id, blob)| self.build_entry(EntryKind::Blob, *write_id, blob.clone()));
            let entries = entries.collect::<Result<_, _>>()?;
            signed.extend(SignedEntry::sign_entries(entries, &self.key, self.client.network_id()));
        }
        Ok(signed)
    }

    /// Sends `entry` as soon as the client has capacity for it.
    ///
    /// Submitting an entry again, from any process, returns the sequence number of its one copy in the log.
    pub async fn submit(&self, entry: SignedEntry) -> Result<PendingAppend, Error> {
        self.check_submission(&entry)?;
        let appender = &self.shared().appender;
        let permit = appender.acquire_permits(appender.get_permit_count(&entry)).await?;
        let (pending, observer) = PendingAppend::new(self.client.clone());
        self.start_appends([Submission { entry, observer, permit }]);
        Ok(pending)
    }

    /// Sends `entry` without waiting, and reports to `observer`. After an error, `observer` is not called.
    ///
    /// The append ends with [`Error::Unavailable`] if the [`Client`] and all of its handles are dropped first.
    pub fn try_submit(&self, entry: SignedEntry, observer: impl AppendObserver) -> Result<(), Error> {
        self.check_submission(&entry)?;
        let appender = &self.shared().appender;
        let permit = appender.try_acquire_permits(appender.get_permit_count(&entry))?;
        self.start_appends([Submission { entry, observer: Box::new(observer), permit }]);
        Ok(())
    }

    /// Sends `entries` in order to one primary, and returns their results in that order once all are saved.
    ///
    /// They take their sequence numbers in that order unless a primary fails, refuses or misbehaves meanwhile.
    /// A batch is not atomic: after an error, any of its entries may be saved.
    pub async fn submit_batch(&self, entries: Vec<SignedEntry>) -> Result<Vec<Saved>, Error> {
        entries.iter().try_for_each(|entry| self.check_submission(entry))?;
        let Shared { appender, config, .. } = &**self.shared();
        let max_permit_count = config.max_pending_bytes.min(MAX_ROUND_BYTES);
        let mut saved = Vec::with_capacity(entries.len());
        let mut entries = entries.into_iter().peekable();
        // One group at a time, so that the batch never fills a provider's queue, whose refusals would reorder it.
        while let Some(first) = entries.next() {
            let mut permit_count = appender.get_permit_count(&first);
            let mut group = vec![first];
            while group.len() < MAX_ENTRIES_PER_SIGNATURE
                && let Some(entry) =
                    entries.next_if(|entry| permit_count + appender.get_permit_count(entry) <= max_permit_count)
            {
                permit_count += appender.get_permit_count(&entry);
                group.push(entry);
            }
            for pending in self.submit_group(group, permit_count).await? {
                saved.push(pending.await?);
            }
        }
        Ok(saved)
    }

    pub(crate) fn shared(&self) -> &Arc<Shared> {
        self.client.shared()
    }

    pub(crate) fn sign_entry(&self, kind: EntryKind, write_id: WriteId, blob: Bytes) -> Result<SignedEntry, Error> {
        let entries = vec![self.build_entry(kind, write_id, blob)?];
        Ok(SignedEntry::sign_entries(entries, &self.key, self.client.network_id()).swap_remove(0))
    }

    fn build_entry(&self, kind: EntryKind, write_id: WriteId, blob: Bytes) -> Result<Entry, Error> {
        Entry::new(self.id(), kind, write_id, self.key.public_key(), blob).map_err(Error::from_input)
    }

    async fn submit_group(&self, entries: Vec<SignedEntry>, permit_count: usize) -> Result<Vec<PendingAppend>, Error> {
        let appender = &self.shared().appender;
        let mut permits = appender.acquire_permits(permit_count).await?;
        let build_submission = |entry| {
            let permit = permits.split(appender.get_permit_count(&entry)).expect("permit_count covers every entry");
            let (pending, observer) = PendingAppend::new(self.client.clone());
            (pending, Submission { entry, observer, permit })
        };
        let (pending, submissions): (_, Vec<_>) = entries.into_iter().map(build_submission).unzip();
        self.start_appends(submissions);
        Ok(pending)
    }

    pub(crate) fn check_submission(&self, entry: &SignedEntry) -> Result<(), Error> {
        check_field("bucket", self.id(), entry.entry.header.bucket).map_err(Error::from_input)?;
        check_limit("blob length", entry.entry.blob.len(), MAX_BLOB_BYTES).map_err(Error::from_input)?;
        check_limit("signature path length", entry.signature.inclusion.path.len(), 32).map_err(Error::from_input)
    }
}

pub(crate) fn check_primary(provider: &ProviderId, record: &BucketRecord) -> Result<(), Error> {
    let BucketRecord { bucket, epoch, primaries, .. } = record;
    let error = InputError::NotPrimary { provider: *provider, bucket: *bucket, epoch: *epoch };
    primaries.get_index(provider).map(drop).map_err(|_| error.into())
}

impl fmt::Debug for Bucket {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Bucket").field("record", &self.record()).field("key", &self.key).finish_non_exhaustive()
    }
}
