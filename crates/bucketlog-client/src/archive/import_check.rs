//! Compares an archive with the bucket that its import would replace, so that the import discards no saved write.

use std::ops::Range;

use bucketlog_proof::{Checkpoint, Deletion, Digest, EntryKind};
use futures::{StreamExt, TryStreamExt};

use super::Archive;
use super::import_copy::{build_loss_marker, read_archived_entries, read_bucket_entries};
use super::salvage::{Copies, Page};
use crate::{Bucket, Error, ImportConflict, InputError, LogEntry};

/// How a bucket whose saved writes an import can all keep is related to the archive.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Relation {
    /// The bucket continues the archive with `byte_count` bytes. With `has_gaps`, it lacks entries that the archive has.
    Extension { byte_count: u64, has_gaps: bool },
    /// The archive has all blobs of the bucket.
    Subset,
}

/// What one sequence number holds, as far as an import preserves it.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Content {
    Blob(Digest),
    DeletedBlob,
    Deletion,
    Policy,
    Lost,
}

/// Compares `archive` with `bucket`, whose fresh checkpoint is `head`.
pub(super) async fn compare_bucket(archive: &Archive, bucket: &Bucket, head: &Checkpoint) -> Result<Relation, Error> {
    let archive_size = archive.checkpoint().size;
    // The bucket may have saved other entries in place of unconfirmed ones.
    let is_source = is_source(bucket, archive) && archive.summary().unconfirmed_count == 0;
    let (mut is_prefix, mut has_gaps) = (archive_size <= head.size, false);
    if is_source {
        check_lost_entries(archive, bucket).await?;
    } else {
        let range = 0..archive_size.min(head.size);
        let mut pairs = read_archived_entries(archive, range.clone()).zip(read_bucket_entries(bucket, range));
        while let Some((archived, current)) = pairs.next().await {
            let (archived, current) = (archived?, current?);
            let sequence = current.sequence;
            match (classify_entry(&archived), classify_entry(&current)) {
                (archived, current) if archived == current => {}
                (Content::DeletedBlob, Content::Blob(_)) if current.blob.is_empty() => {}
                (_, Content::Blob(_)) => return Err(refuse_import(bucket, ImportConflict::OtherEntry { sequence })),
                (Content::Blob(_), Content::DeletedBlob) => {
                    return Err(refuse_import(bucket, ImportConflict::Deletion));
                }
                (_, Content::Lost) => has_gaps = true,
                (Content::Lost, _)
                | (Content::Deletion | Content::DeletedBlob, Content::Deletion | Content::DeletedBlob) => {}
                _ => is_prefix = false,
            }
        }
    }
    let later_range = archive_size.min(head.size)..head.size;
    if !is_prefix {
        return match find_write(bucket, later_range).await? {
            Some(sequence) => Err(refuse_import(bucket, ImportConflict::OtherEntry { sequence })),
            None => Ok(Relation::Subset),
        };
    }
    let (mut entries, mut live_byte_count, mut byte_count) = (bucket.read_range(later_range), 0, 0);
    while let Some(LogEntry { header, blob, deleted_by, .. }) = entries.try_next().await? {
        byte_count += blob.len() as u64;
        if header.kind == EntryKind::Blob && deleted_by.is_none_or(|sequence| sequence >= head.size) {
            live_byte_count += u64::from(header.blob_length);
        }
    }
    if is_source && head.live_byte_count < archive.checkpoint().live_byte_count + live_byte_count {
        return Err(refuse_import(bucket, ImportConflict::Deletion));
    }
    Ok(Relation::Extension { byte_count, has_gaps })
}

/// Checks that `archive` has all that the ledger and the remaining copies show of `bucket`, which has no majority.
pub(super) async fn check_unavailable_bucket(archive: &Archive, bucket: &Bucket) -> Result<(), Error> {
    let Ok((mut copies, head)) = Copies::find(bucket).await else {
        return Err(refuse_import(bucket, ImportConflict::NoCopy));
    };
    if !is_source(bucket, archive) {
        return Err(refuse_import(bucket, ImportConflict::NoMajority));
    }
    // Without an intact copy, a primary that has not answered may hold saved rounds of which nothing else knows.
    let is_end_known = copies.list_primaries().len() == bucket.record().primaries.0.len()
        || copies.is_intact_head(&head.checkpoint).await;
    if !is_end_known || archive.find_earliest_possible_loss().is_some() {
        copies.check_readiness()?;
    }
    if let Some(conflict) = copies.read_log_end().await?.1.find_conflict(archive).await? {
        return Err(refuse_import(bucket, conflict));
    }
    if !is_end_known {
        let first_sequence = archive.summary().checkpoint.size;
        return Err(refuse_import(bucket, ImportConflict::MissingEntries { first_sequence }));
    }
    check_lost_entries(archive, bucket).await
}

/// Returns whether `archive` and `bucket` have the same blob at the first sequence number at which both have one, if any.
pub(super) async fn compare_origin(archive: &Archive, bucket: &Bucket) -> Result<Option<bool>, Error> {
    let range = 0..archive.checkpoint().size.min(bucket.head().await?.checkpoint.size);
    let mut pairs = read_archived_entries(archive, range.clone()).zip(read_bucket_entries(bucket, range));
    while let Some((archived, current)) = pairs.next().await {
        if let [Content::Blob(archived), Content::Blob(current)] = [archived?, current?].each_ref().map(classify_entry)
        {
            return Ok(Some(archived == current));
        }
    }
    Ok(None)
}

/// Returns the sequence number of the first blob or delete entry of `bucket` in `range`.
pub(super) async fn find_write(bucket: &Bucket, range: Range<u64>) -> Result<Option<u64>, Error> {
    let mut entries = read_bucket_entries(bucket, range);
    while let Some(entry) = entries.try_next().await? {
        if matches!(classify_entry(&entry), Content::Blob(_) | Content::Deletion) {
            return Ok(Some(entry.sequence));
        }
    }
    Ok(None)
}

/// Checks that no copy of `bucket` has an entry that its `archive` lacks.
async fn check_lost_entries(archive: &Archive, bucket: &Bucket) -> Result<(), Error> {
    let Some(first_sequence) = archive.find_earliest_possible_loss() else { return Ok(()) };
    let (mut entries, mut found) = (read_archived_entries(archive, first_sequence..archive.checkpoint().size), None);
    while let Some(entry) = entries.try_next().await? {
        if classify_entry(&entry) != Content::Lost {
            continue;
        }
        let (copies, head) = match &mut found {
            Some(found) => found,
            None => found.insert(Copies::find(bucket).await?),
        };
        let sequence = entry.sequence;
        if sequence < head.checkpoint.size
            && matches!(copies.read_page(sequence, &head.checkpoint).await?, Page::Entries(_))
        {
            return Err(refuse_import(bucket, ImportConflict::OtherEntry { sequence }));
        }
    }
    Ok(())
}

/// `entry` is in the form in which an import copies it.
fn classify_entry(entry: &LogEntry) -> Content {
    match entry.header.kind {
        EntryKind::Blob if entry.deleted_by.is_none() => Content::Blob(entry.header.blob_hash),
        EntryKind::Blob => Content::DeletedBlob,
        EntryKind::Policy => Content::Policy,
        _ if entry.blob == Deletion::default().to_blob() => Content::DeletedBlob,
        _ if entry.blob == build_loss_marker(entry.sequence) => Content::Lost,
        _ => Content::Deletion,
    }
}

fn is_source(bucket: &Bucket, archive: &Archive) -> bool {
    (bucket.id(), *bucket.client.network_id()) == (archive.id(), archive.summary().network)
}

pub(super) fn refuse_import(bucket: &Bucket, conflict: ImportConflict) -> Error {
    InputError::ImportConflict { bucket: bucket.id(), conflict }.into()
}
