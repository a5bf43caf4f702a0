//! The log that holds a vault: a bucket on the network, or an export archive.

use std::ops::Range;

use bucketlog_client::{
    Bucket, DamagedEntry, EntryStream, Error, LogEntry, generate_write_id, is_import_of_granted_entry,
};
use bucketlog_proof::encoding::hash_tagged;
use bucketlog_proof::fresh::{REPLACED_POLICY_HASH, hash_policy};
use bucketlog_proof::{BucketId, Digest, EntryHeader, EntryKind, NetworkId, Policy, PublicKey, WriteId, encode};
use bytes::Bytes;
use futures::future::{self, BoxFuture, FutureExt, TryFutureExt};
use futures::stream::{BoxStream, StreamExt, TryStreamExt};

use super::record::hash_chunk;
use super::{Author, StoredEntry, Timestamp};

/// A fresh checkpoint of a log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LogHead {
    /// It includes every entry that any device saw saved.
    pub size: u64,
    /// The [`hash_policy`] of the latest policy entry, if the log states it.
    pub policy_hash: Option<Digest>,
    /// The index of the bucket that replaces this one.
    pub successor_index: Option<u32>,
}

impl LogHead {
    /// Returns true if no key other than the owner's and its devices' ever had access.
    pub(super) fn has_initial_policy(&self) -> bool {
        self.policy_hash == Some(hash_policy(&Policy::default(), 0))
    }
}

/// What a [`super::Vault`] needs from its log.
pub trait EntryLog: Send + Sync + 'static {
    /// Returns a size that includes every entry that any device saw saved.
    fn fetch_size(&self) -> BoxFuture<'_, Result<u64, Error>>;

    /// Like [`Self::fetch_size`]. A policy hash spares a writer the replay that otherwise confirms its key.
    fn fetch_head(&self) -> BoxFuture<'_, Result<LogHead, Error>> {
        self.fetch_size().map_ok(|size| LogHead { size, policy_hash: None, successor_index: None }).boxed()
    }

    /// Returns a fresh policy, or `None` if only the entries show it.
    fn fetch_policy(&self) -> BoxFuture<'_, Result<Option<Policy>, Error>> {
        future::ok(None).boxed()
    }

    /// Returns the group key of the owner's devices from the ledger, unless a revocation has ever replaced it.
    fn fetch_first_group_key(&self) -> BoxFuture<'_, Option<PublicKey>> {
        future::ready(None).boxed()
    }

    /// Returns false if the ledger states that the owner has never had a device.
    fn may_have_devices(&self) -> BoxFuture<'_, bool> {
        future::ready(false).boxed()
    }

    /// Appends a policy that lists this device of the owner, unless the latest one does.
    fn add_own_device(&self) -> BoxFuture<'_, Result<(), Error>> {
        future::ok(()).boxed()
    }

    /// Returns the highest size that this handle has seen, without a request.
    fn get_known_size(&self) -> u64 {
        0
    }

    /// Returns the total length of the blobs that were appended up to [`Self::get_known_size`], if that is known.
    fn get_known_byte_count(&self) -> Option<u64> {
        None
    }

    /// Returns the bucket's ID if an import can replace it, which is not so for an archive.
    fn get_bucket_id(&self) -> Option<BucketId> {
        None
    }

    /// Returns the network that the entries are from. Equal bucket IDs on two networks belong to different logs.
    fn get_network_id(&self) -> Option<NetworkId> {
        None
    }

    /// Returns true for a copy of a log, which must not use the cache or the queue of any bucket.
    fn is_archive(&self) -> bool {
        false
    }

    /// Returns all entries of `range` in order, or an error.
    fn read_entries(&self, range: Range<u64>) -> BoxStream<'static, Result<StoredEntry, Error>>;

    /// Like [`Self::read_entries`], but may continue after an entry that is permanently damaged. A log that accepts
    /// writes must not, because a collection would delete the files that the entry describes.
    fn scan_entries(&self, range: Range<u64>) -> BoxStream<'static, Result<Result<StoredEntry, DamagedEntry>, Error>> {
        self.read_entries(range).map_ok(Ok).boxed()
    }

    /// Returns `Ok` if replay may continue without `entry`, although that may be metadata.
    fn skip_damaged_metadata(&self, entry: DamagedEntry) -> Result<(), Error> {
        Err(entry.error)
    }

    /// Returns the length of the entry `sequence` without its blob, or `None` unless its kind is [`EntryKind::Blob`].
    fn fetch_blob_length(&self, _sequence: u64) -> BoxFuture<'_, Result<Option<usize>, Error>> {
        future::ok(None).boxed()
    }

    /// Returns a range with all entries that an import has copied or omitted, or `None` if the log is no import.
    fn fetch_imported_range(&self) -> BoxFuture<'_, Result<Option<Range<u64>>, Error>> {
        future::ok(None).boxed()
    }

    /// Returns the size of the archive whose import has started the log, which is not empty, if that is known.
    fn fetch_archive_size(&self) -> BoxFuture<'_, Result<Option<u64>, Error>> {
        future::ok(None).boxed()
    }

    /// Returns the writer's clock in the header of the entry `sequence`, unless an import or a collapse has dropped it.
    fn fetch_write_time(&self, _sequence: u64) -> BoxFuture<'_, Result<Option<Timestamp>, Error>> {
        future::ok(None).boxed()
    }

    /// Returns once the entry `sequence` exists.
    fn wait_for_entry(&self, sequence: u64) -> BoxFuture<'_, Result<(), Error>>;

    /// Like [`Self::wait_for_entry`], and returns the entry if that takes no further request.
    fn receive_entry(&self, sequence: u64) -> BoxFuture<'_, Result<Option<StoredEntry>, Error>> {
        self.wait_for_entry(sequence).map_ok(|()| None).boxed()
    }

    /// Returns the sequence number once `blob` is saved.
    fn append_blob(&self, blob: Bytes) -> BoxFuture<'_, Result<u64, Error>>;

    /// Like [`Self::append_blob`], and may mark the entry for [`Self::is_marked_metadata`]. It calls
    /// `report_receipt` if a primary acknowledges the entry before it is saved.
    fn append_metadata<'a>(
        &'a self,
        blob: Bytes,
        _report_receipt: &'a (dyn Fn() + Sync),
    ) -> BoxFuture<'a, Result<u64, Error>> {
        self.append_blob(blob)
    }

    /// Returns true if the entry `sequence` is known to be from [`Self::append_metadata`], even if it is deleted.
    fn is_marked_metadata(&self, _sequence: u64) -> BoxFuture<'_, Result<bool, Error>> {
        future::ok(false).boxed()
    }

    /// Like [`Self::append_blob`], but dropping the future discards the unsent part of `blob`.
    fn append_cancellable(&self, blob: Bytes) -> BoxFuture<'_, Result<u64, Error>> {
        self.append_blob(blob)
    }

    /// Like [`Self::append_metadata`] or [`Self::append_cancellable`], for a blob that a deletion needs first. Full disks accept it.
    fn append_for_deletion(&self, blob: Bytes, is_metadata: bool) -> BoxFuture<'_, Result<u64, Error>> {
        if is_metadata { self.append_metadata(blob, &|| {}) } else { self.append_cancellable(blob) }
    }

    /// Deletes the blobs of `ranges`.
    fn delete_entries(&self, ranges: Vec<Range<u64>>) -> BoxFuture<'_, Result<(), Error>>;

    /// Returns the length of the blobs that the bucket's limits still allow, or `u64::MAX` if that is unknown.
    fn fetch_free_bytes(&self) -> BoxFuture<'_, Result<u64, Error>> {
        future::ok(u64::MAX).boxed()
    }
}

impl EntryLog for Bucket {
    fn fetch_write_time(&self, sequence: u64) -> BoxFuture<'_, Result<Option<Timestamp>, Error>> {
        // An imported entry has its sequence number as its time.
        let get_time = move |header: EntryHeader| {
            let time_us = Some(header.write_id.get_time_us()).filter(|time_us| *time_us > sequence)?;
            Some(Timestamp { seconds: (time_us / 1_000_000) as i64, nanoseconds: (time_us % 1_000_000) as u32 * 1000 })
        };
        self.read_header_or_zeros(sequence).map_ok(get_time).boxed()
    }

    fn fetch_archive_size(&self) -> BoxFuture<'_, Result<Option<u64>, Error>> {
        Bucket::fetch_archive_size(self).boxed()
    }

    fn fetch_blob_length(&self, sequence: u64) -> BoxFuture<'_, Result<Option<usize>, Error>> {
        self.read_header_or_zeros(sequence)
            .map_ok(|header| (header.kind == EntryKind::Blob).then_some(header.blob_length as usize))
            .boxed()
    }

    fn fetch_imported_range(&self) -> BoxFuture<'_, Result<Option<Range<u64>>, Error>> {
        async {
            match self.may_start_with_import().await {
                Ok(false) => Ok(None),
                Ok(true) | Err(_) => Ok(Some(0..self.fetch_size().await?)),
            }
        }
        .boxed()
    }

    fn fetch_head(&self) -> BoxFuture<'_, Result<LogHead, Error>> {
        async {
            let (head, successor_index) = self.fetch_head_and_successor().await?;
            let policy_hash = head.policy_hash.filter(|hash| *hash != REPLACED_POLICY_HASH);
            Ok(LogHead { size: head.checkpoint.size, policy_hash, successor_index })
        }
        .boxed()
    }

    fn fetch_policy(&self) -> BoxFuture<'_, Result<Option<Policy>, Error>> {
        self.get_policy().map_ok(Some).boxed()
    }

    fn fetch_first_group_key(&self) -> BoxFuture<'_, Option<PublicKey>> {
        let request = self.client().get_confirmed_device_set(self.record().owner);
        request.map(|result| Some(result.ok()?.filter(|set| set.revocation_version == 0)?.group.key)).boxed()
    }

    fn may_have_devices(&self) -> BoxFuture<'_, bool> {
        self.client().get_device_set(self.record().owner).map(|result| !matches!(result, Ok(None))).boxed()
    }

    fn add_own_device(&self) -> BoxFuture<'_, Result<(), Error>> {
        Bucket::add_own_device(self).boxed()
    }

    fn get_known_size(&self) -> u64 {
        self.get_known_checkpoint().size
    }

    fn get_known_byte_count(&self) -> Option<u64> {
        Some(self.get_known_checkpoint().byte_count)
    }

    fn get_bucket_id(&self) -> Option<BucketId> {
        Some(self.id())
    }

    fn get_network_id(&self) -> Option<NetworkId> {
        Some(*self.client().network_id())
    }

    fn fetch_size(&self) -> BoxFuture<'_, Result<u64, Error>> {
        self.head().map_ok(|head| head.checkpoint.size).boxed()
    }

    fn read_entries(&self, range: Range<u64>) -> BoxStream<'static, Result<StoredEntry, Error>> {
        convert_entries(self.read_range(range), self.record().owner)
    }

    fn wait_for_entry(&self, sequence: u64) -> BoxFuture<'_, Result<(), Error>> {
        self.receive_entry(sequence).map_ok(drop).boxed()
    }

    fn receive_entry(&self, sequence: u64) -> BoxFuture<'_, Result<Option<StoredEntry>, Error>> {
        async move { convert_entries(self.subscribe(sequence), self.record().owner).try_next().await }.boxed()
    }

    fn append_blob(&self, blob: Bytes) -> BoxFuture<'_, Result<u64, Error>> {
        self.append(blob).map_ok(|saved| saved.sequence).boxed()
    }

    fn append_metadata<'a>(
        &'a self,
        blob: Bytes,
        report_receipt: &'a (dyn Fn() + Sync),
    ) -> BoxFuture<'a, Result<u64, Error>> {
        let write_id = mark_write_id(generate_write_id(), &hash_chunk(&blob));
        async move {
            let mut append = self.submit(self.sign_blob(write_id, blob)?).await?;
            append.wait_for_receipt().await.inspect(|_| report_receipt());
            Ok(append.await?.sequence)
        }
        .boxed()
    }

    fn append_for_deletion(&self, blob: Bytes, is_metadata: bool) -> BoxFuture<'_, Result<u64, Error>> {
        let write_id = generate_write_id().mark_for_deletion(&hash_chunk(&blob), is_metadata.into());
        async move {
            let entry = self.sign_blob(write_id, blob)?;
            let saved =
                if is_metadata { self.submit(entry).await?.await } else { self.submit_cancellable(entry).await };
            Ok(saved?.sequence)
        }
        .boxed()
    }

    fn is_marked_metadata(&self, sequence: u64) -> BoxFuture<'_, Result<bool, Error>> {
        self.read_header(sequence)
            .map_ok(|EntryHeader { write_id, blob_hash, .. }| {
                [mark_write_id(write_id, &blob_hash), write_id.mark_for_deletion(&blob_hash, 1)].contains(&write_id)
            })
            .boxed()
    }

    fn append_cancellable(&self, blob: Bytes) -> BoxFuture<'_, Result<u64, Error>> {
        Bucket::append_cancellable(self, blob).map_ok(|saved| saved.sequence).boxed()
    }

    fn delete_entries(&self, ranges: Vec<Range<u64>>) -> BoxFuture<'_, Result<(), Error>> {
        self.delete(ranges).map_ok(drop).boxed()
    }

    fn fetch_free_bytes(&self) -> BoxFuture<'_, Result<u64, Error>> {
        async {
            let (agreement, head) = futures::try_join!(self.client().get_agreement(self.id()), self.head())?;
            let free_quota_bytes = agreement.limits.quota_bytes.saturating_sub(head.checkpoint.live_byte_count);
            Ok(free_quota_bytes.min(agreement.limits.write_limit_bytes.saturating_sub(head.checkpoint.byte_count)))
        }
        .boxed()
    }
}

/// Replaces the random bytes of `write_id` with a function of `blob_hash`. Both stay in the header of a deleted entry.
fn mark_write_id(write_id: WriteId, blob_hash: &Digest) -> WriteId {
    let mark = hash_tagged("bucketlog/metadata-write/3", blob_hash);
    WriteId::from_time(write_id.get_time_us(), *mark.0.first_chunk().expect("a hash has 32 bytes"))
}

pub(super) fn convert_entries(
    entries: EntryStream,
    owner: PublicKey,
) -> BoxStream<'static, Result<StoredEntry, Error>> {
    entries.map_ok(move |entry| convert_entry(entry, owner)).boxed()
}

pub(super) fn convert_entry(LogEntry { sequence, header, blob, .. }: LogEntry, owner: PublicKey) -> StoredEntry {
    // A collapsed entry has a zeroed header. It may have been a delete entry, so it is not reported as a lost record.
    let kind = if header.blob_hash == Digest([0; 32]) { EntryKind::Delete } else { header.kind };
    let author = match header.writer {
        _ if is_import_of_granted_entry(sequence, &header) => Author::Unknown,
        // Primaries accept the write IDs of an import only from the owner and its devices.
        writer if writer == owner || header.write_id.get_imported_sequence() == Some(sequence) => Author::Owner,
        writer => Author::Granted(writer),
    };
    // Replay needs the grants that were in force when the following entries were first saved.
    let policy = (kind == EntryKind::Policy).then(|| Policy::from_blob(&blob).ok()).flatten();
    StoredEntry { sequence, kind, blob: policy.map_or(blob, |policy| encode(&policy.to_original()).into()), author }
}

#[doc(hidden)]
pub async fn read_entry(log: &dyn EntryLog, sequence: u64) -> Result<StoredEntry, Error> {
    let entry = log.read_entries(sequence..sequence.saturating_add(1)).try_next().await?;
    entry.ok_or(Error::EntryNotFound { sequence, size: sequence })
}
