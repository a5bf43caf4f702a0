//! Copies an archive into a new bucket, with every entry at its original sequence number.

use bucketlog_proof::limits::{ENTRY_CHARGE_BYTES, MAX_BLOB_BYTES, MAX_ENTRIES_PER_SIGNATURE, MAX_ROUND_BYTES};
use bucketlog_proof::market::{Agreement, MONTH_MS, Plan, Purchase};
use bucketlog_proof::{
    BucketId, Checkpoint, Credits, Deletion, Entry, EntryHeader, EntryKind, Policy, Primaries, PublicKey, RangeEntry,
    SignedEntry, SigningKey, WriteId, encode,
};
use futures::{StreamExt, TryStreamExt};
use tokio_util::task::AbortOnDropHandle;

use super::{Archive, CopyProgress, run_blocking};
use crate::{Bucket, Client, EntryStream, Error, ErrorKind, InputError, LogEntry, UnavailableCause};

/// The first bytes of the first imported entry's write ID. The rest is 6 bytes of the archive's root, and the number
/// of entries that follow in the archive, so an unfinished import is recognizable.
const WRITE_ID_TAG: [u8; 4] = *b"impt";
const REMAINING_COUNT_BYTES: usize = 6;
/// Each failed import divides the entries that the next sends at once by this. Single entries cannot be reordered.
const GROUP_LENGTH_DIVISOR: u64 = 32;
/// The last bytes of the write ID of an imported entry that the owner did not write.
const GRANTED_WRITER_TAG: [u8; 5] = *b"grant";

/// Returns true if an import has copied the entry `sequence` from a writer other than the owner, who is now its writer.
pub fn is_import_of_granted_entry(sequence: u64, header: &EntryHeader) -> bool {
    header.write_id == WriteId::from_time(sequence, GRANTED_WRITER_TAG)
}

/// The options of [`Client::import_archive`].
#[derive(Clone, Copy, Debug, Default)]
pub struct ImportOptions {
    /// The new bucket's primaries. The default is [`Client::select_primaries`].
    pub primaries: Option<Primaries>,
    /// The most that the owner pays to make the archive fit, if a new bucket's initial plan is too small.
    pub max_cost: Option<Credits>,
}

/// The result of [`Client::import_archive`].
#[derive(Clone, Debug)]
pub struct Imported {
    /// The new bucket.
    pub bucket: Bucket,
    /// Its index among the owner's buckets.
    pub bucket_index: u32,
    /// The number of entries that an earlier attempt had copied.
    pub resumed_count: u64,
    /// What the owner paid, beyond the bucket's creation, to make the archive fit.
    pub cost: Credits,
    /// The archive's granted keys, if no fresh policy could confirm them. They have no access to the new bucket.
    pub ungranted_keys: Vec<PublicKey>,
}

impl Client {
    /// Copies every entry of `archive` to the same sequence number of a new bucket of `owner`.
    ///
    /// Kinds and blobs are unchanged, an outdated policy becomes [inactive](Policy::to_inactive), `owner` becomes the writer,
    /// and a deleted entry gets an empty blob. A collapse
    /// entry, a collapsed entry or a lost one becomes a delete entry that covers nothing. It continues
    /// in `owner`'s last bucket if that is empty or holds the start of this import, and otherwise creates the next one
    /// as [`Self::create_bucket`] does.
    ///
    /// If `owner` has the archive's bucket, that gets the new one as its [successor](Bucket::get_successor_index) and
    /// accepts no more blobs. If its grants changed after the export, the new bucket takes those in one more entry.
    pub async fn import_archive(
        &self,
        archive: &Archive,
        owner: &SigningKey,
        options: ImportOptions,
        mut report_progress: impl FnMut(CopyProgress),
    ) -> Result<Imported, Error> {
        let (mut imported, max_group_length) = self.select_destination(archive, owner, options.primaries).await?;
        let total_byte_count = archive.summary().stored_byte_count;
        imported.cost = self
            .buy_capacity(imported.bucket.id(), owner, (archive.checkpoint().size, total_byte_count), options.max_cost)
            .await?;
        // A handle without stored state keeps no receipts, which would cost two updates of the store per entry.
        let known = imported.bucket.get_checkpoint_with_peaks();
        let (bucket, source) =
            (self.resume_bucket(imported.bucket.record(), owner.clone(), known), archive.checkpoint());
        let mut size = imported.resumed_count;
        let predecessor = self.find_predecessor(archive, &imported).await;
        let current_policy =
            predecessor.as_ref().and_then(|predecessor| predecessor.policy.clone()).unwrap_or_default().0;
        let spawn_signing = |entries, first_sequence: u64| {
            // The first entry identifies the import and the last one completes it, so neither may be reordered.
            let remaining_count = source.size.saturating_sub(first_sequence + 1);
            let max_length = if first_sequence == 0 { 1 } else { remaining_count.clamp(1, max_group_length) };
            AbortOnDropHandle::new(tokio::spawn(sign_group(
                bucket.clone(),
                entries,
                max_length,
                current_policy.clone(),
            )))
        };
        let mut signing = spawn_signing(read_imported_entries(archive.clone(), size), size);
        while size < source.size {
            let byte_count = bucket.get_known_checkpoint().byte_count;
            report_progress(CopyProgress { size, byte_count, total_size: source.size, total_byte_count });
            let (group, remaining) = signing.await.map_err(|_| Error::from_shutdown())??;
            signing = spawn_signing(remaining, size + group.len() as u64);
            for saved in bucket.submit_batch(group).await? {
                if saved.sequence != size {
                    let (bucket, expected, actual) = (bucket.id(), size, saved.sequence);
                    return Err(UnavailableCause::ImportReordered { bucket, expected, actual }.into());
                }
                size += 1;
            }
        }
        imported.bucket.record_checkpoint(bucket.get_checkpoint_with_peaks()).await?;
        self.finish_import(archive, &mut imported, predecessor).await?;
        Ok(Imported { resumed_count: imported.resumed_count.min(source.size), ..imported })
    }

    /// Returns the index of `owner`'s last bucket that is not an unfinished import, or of its successor.
    /// Returns `None` if it has no bucket.
    pub async fn find_current_bucket_index(&self, owner: &SigningKey) -> Result<Option<u32>, Error> {
        let bucket_count = self.find_unused_bucket_index(&owner.public_key()).await?;
        for bucket_index in (1..bucket_count).rev() {
            let bucket = self.open_owned_bucket(owner, bucket_index).await?;
            let size = bucket.head().await?.checkpoint.size;
            if size > 0 && !is_unfinished_import(&bucket, size).await? {
                return self.follow_successors(&owner.public_key(), bucket_index, owner).await.map(Some);
            }
        }
        Ok((bucket_count > 0).then_some(0))
    }

    /// Pays for `byte_count` bytes for a month, unless the bucket's limits already admit them. Returns the cost.
    async fn buy_capacity(
        &self,
        bucket: BucketId,
        owner: &SigningKey,
        (entry_count, byte_count): (u64, u64),
        max_cost: Option<Credits>,
    ) -> Result<Credits, Error> {
        let Agreement { limits, time_ms, .. } = self.get_agreement(bucket).await?;
        let has_entry_space = limits.check_entry_count(EntryKind::Blob, 2 * entry_count, byte_count).is_ok();
        if has_entry_space
            && byte_count <= limits.quota_bytes.min(limits.write_limit_bytes)
            && time_ms < limits.paid_until_ms
        {
            return Ok(Credits::ZERO);
        }
        // The import itself uses half of the month's writes.
        let entry_bytes = if has_entry_space { 0 } else { entry_count.saturating_mul(ENTRY_CHARGE_BYTES) };
        let monthly_write_bytes = byte_count.saturating_mul(2).saturating_add(entry_bytes);
        let min_plan = Plan { quota_bytes: byte_count, monthly_write_bytes };
        let purchase = Purchase {
            buckets: vec![bucket],
            min_plan,
            min_paid_until_ms: time_ms + MONTH_MS,
            max_cost: Credits::ZERO,
        };
        let cost = self.quote_purchase(owner.public_key(), &purchase).await?;
        let max_cost = max_cost.unwrap_or(cost + cost / 50);
        if cost > max_cost {
            return Err(InputError::CostTooHigh { byte_count, cost, max_cost }.into());
        }
        self.fund_buckets(owner, &Purchase { max_cost, ..purchase }).await.map(|()| cost)
    }

    /// Returns the bucket, and the most entries to send at once.
    async fn select_destination(
        &self,
        archive: &Archive,
        owner: &SigningKey,
        primaries: Option<Primaries>,
    ) -> Result<(Imported, u64), Error> {
        let bucket_count = self.find_unused_bucket_index(&owner.public_key()).await?;
        let (bucket, bucket_index, resumed_count) =
            match self.find_resumable(archive, owner, bucket_count, primaries).await? {
                Some((bucket, resumed_count)) => (bucket, bucket_count - 1, resumed_count),
                None => (self.create_bucket(owner, bucket_count, primaries).await?, bucket_count, 0),
            };
        let mut max_group_length = MAX_ENTRIES_PER_SIGNATURE as u64;
        for index in (0..bucket_index).rev() {
            let previous = self.open_owned_bucket(owner, index).await?;
            let has_failed = async { is_unfinished_import(&previous, previous.head().await?.checkpoint.size).await };
            if max_group_length == 1 || self.is_source(&previous, archive) || has_failed.await != Ok(true) {
                break;
            }
            max_group_length = max_group_length.div_ceil(GROUP_LENGTH_DIVISOR);
        }
        let imported =
            Imported { bucket, bucket_index, resumed_count, cost: Credits::ZERO, ungranted_keys: Vec::new() };
        Ok((imported, max_group_length))
    }

    /// Returns the last of `owner`'s `bucket_count` buckets and its size, if it is empty or has the start of this import.
    async fn find_resumable(
        &self,
        archive: &Archive,
        owner: &SigningKey,
        bucket_count: u32,
        primaries: Option<Primaries>,
    ) -> Result<Option<(Bucket, u64)>, Error> {
        let Some(bucket_index) = bucket_count.checked_sub(1) else { return Ok(None) };
        let bucket = self.open_owned_bucket(owner, bucket_index).await?;
        let is_member = |provider: &PublicKey| bucket.record().primaries.0.contains(provider);
        if self.is_source(&bucket, archive) || primaries.is_some_and(|primaries| !primaries.0.iter().all(is_member)) {
            return Ok(None);
        }
        match count_imported_entries(&bucket, archive).await {
            // The bucket may be the one that is lost.
            Err(error) if error.kind() == ErrorKind::Unavailable => Ok(None),
            result => Ok(result?.map(|size| (bucket, size))),
        }
    }

    fn is_source(&self, bucket: &Bucket, archive: &Archive) -> bool {
        (bucket.id(), *self.network_id()) == (archive.id(), archive.summary().network)
    }
}

/// Returns true if `bucket`, which has `size` entries, starts with an import that lacks its last entry.
async fn is_unfinished_import(bucket: &Bucket, size: u64) -> Result<bool, Error> {
    match get_remaining_count(bucket.read(0).await?.header.write_id) {
        None | Some(0) => Ok(false),
        Some(last_sequence) if last_sequence >= size => Ok(true),
        Some(last_sequence) => {
            let entry = bucket.read(last_sequence).await?;
            Ok(entry.collapsed_run.is_none() && entry.header.write_id.get_time_us() != last_sequence)
        }
    }
}

/// Returns how many entries an earlier import of `archive` added to `bucket`, or `None` if it holds anything else.
async fn count_imported_entries(bucket: &Bucket, archive: &Archive) -> Result<Option<u64>, Error> {
    let source = archive.checkpoint();
    let total_size = bucket.head().await?.checkpoint.size;
    let size = total_size.min(source.size);
    // An import that cannot confirm the grants ends with a policy entry that has none.
    let is_final_policy =
        |entry: LogEntry| entry.header.kind == EntryKind::Policy && entry.blob == encode(&Policy::default());
    if total_size > size && (total_size > size + 1 || !is_final_policy(bucket.read(size).await?)) {
        return Ok(None);
    }
    // An import checks the order of each group before it sends the next, so only the last can be out of order.
    // The first entry identifies the archive.
    let last_group = bucket.read_range(size.saturating_sub(MAX_ENTRIES_PER_SIGNATURE as u64)..size);
    let mut entries = bucket.read_range(0..size.min(1)).chain(last_group);
    while let Some(LogEntry { sequence, header, .. }) = entries.try_next().await? {
        let is_expected =
            header.write_id == derive_write_id(&source, sequence) || is_import_of_granted_entry(sequence, &header);
        if !is_expected || header.writer != bucket.key.public_key() {
            return Ok(None);
        }
    }
    Ok(Some(total_size))
}

/// Returns the entries from `first_sequence` on, with the kinds and blobs that they get in the new bucket.
fn read_imported_entries(archive: Archive, first_sequence: u64) -> EntryStream {
    let entries = archive.read_range(first_sequence..);
    let read_next = async |(archive, mut entries): (Archive, EntryStream)| {
        let sequence = match entries.try_next().await {
            Ok(Some(entry)) if entry.collapsed_run.is_some() || entry.header.kind == EntryKind::Collapse => {
                entry.sequence
            }
            Err(Error::EntryLost { sequence }) => {
                entries = archive.read_range(sequence + 1..);
                sequence
            }
            result => return Ok(result?.map(|entry| (entry, (archive, entries)))),
        };
        // Unlike an empty blob, this can be collapsed again.
        let mut entry = Entry::for_collapsed(archive.id());
        (entry.header.kind, entry.blob) = (EntryKind::Delete, Deletion::default().to_blob());
        let entry = RangeEntry { sequence, entry, deleted_by: None, collapsed_run: None };
        Ok(Some((LogEntry::new(entry, archive.checkpoint()), (archive, entries))))
    };
    Box::pin(futures::stream::try_unfold((archive, entries), read_next))
}

/// Signs up to `max_length` of `entries`, as far as they fit in one round, and returns the rest.
async fn sign_group(
    bucket: Bucket,
    mut entries: EntryStream,
    max_length: u64,
    current_policy: Policy,
) -> Result<(Vec<SignedEntry>, EntryStream), Error> {
    let (mut group, mut byte_count) = (Vec::new(), 0);
    while (group.len() as u64) < max_length
        && byte_count + MAX_BLOB_BYTES <= MAX_ROUND_BYTES
        && let Some(LogEntry { sequence, header, mut blob, checkpoint, .. }) = entries.try_next().await?
    {
        // Otherwise a revoked key would have access until the next policy entry is copied.
        if header.kind == EntryKind::Policy
            && let Ok(policy) = Policy::from_blob(&blob)
            && !policy.has_same_grants(&current_policy)
        {
            blob = encode(&policy.to_inactive()).into();
        }
        byte_count += blob.len();
        let is_granted = header.writer != bucket.key.public_key() || is_import_of_granted_entry(sequence, &header);
        // Entry 0 precedes every grant, and has no writer if it is collapsed.
        let write_id = match is_granted && sequence > 0 {
            true => WriteId::from_time(sequence, GRANTED_WRITER_TAG),
            false => derive_write_id(&checkpoint, sequence),
        };
        group.push(
            Entry::new(bucket.id(), header.kind, write_id, bucket.key.public_key(), blob).map_err(Error::from_input)?,
        );
    }
    let sign = move || Ok(SignedEntry::sign_entries(group, &bucket.key, bucket.client.network_id()));
    Ok((run_blocking(sign).await?, entries))
}

/// Returns the same ID in every attempt. Requires `sequence < source.size`.
fn derive_write_id(source: &Checkpoint, sequence: u64) -> WriteId {
    if sequence > 0 {
        // A time that rises, and stays below those of later writes, spares the primaries a search for a duplicate.
        return WriteId::from_time(sequence, std::array::from_fn(|index| source.root.0[index]));
    }
    let remaining_count = (source.size - 1).to_le_bytes();
    let bytes = [&WRITE_ID_TAG, &source.root.0[..6], &remaining_count[..REMAINING_COUNT_BYTES]].concat();
    WriteId(bytes.try_into().expect("the parts have 16 bytes"))
}

/// Returns the number of entries that follow the first entry of an import, or `None` if it was not imported.
fn get_remaining_count(write_id: WriteId) -> Option<u64> {
    let count = u128::from_le_bytes(write_id.0) >> (8 * (write_id.0.len() - REMAINING_COUNT_BYTES));
    write_id.0.starts_with(&WRITE_ID_TAG).then_some(count as u64)
}
