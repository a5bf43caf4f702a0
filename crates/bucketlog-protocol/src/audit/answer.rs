//! Builds the answer to a storage challenge, or the exoneration that replaces it.
//!
//! Each `read_position` returns the entry that contains a byte offset below a checkpoint, and its sequence number.

use bucketlog_proof::audit::{
    Challenge, ChallengeAnswer, EntryPosition, Exoneration, ExonerationGround, ExonerationScope, Sample, SampleContent,
};
use bucketlog_proof::mmr::prove_inclusion;
use bucketlog_proof::{Checkpoint, EntryHeader, EntryKind, EntryProof, SignedCheckpoint};

use crate::api::{Refusal, prove_deletion, prove_prefix};
use crate::storage::StoredEntry;
use crate::{LogReader, StorageError};

#[derive(Debug, thiserror::Error)]
pub enum AnswerError {
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error(transparent)]
    Storage(#[from] StorageError),
}

/// A sample without its proofs.
struct SampledEntry {
    header: EntryHeader,
    sequence: u64,
    byte_offset: u64,
    content: SampledContent,
}

enum SampledContent {
    Live(SampleContent),
    DeletedBy(u64),
}

impl SampledEntry {
    /// `offset` is within the entry's blob, or `None` if that is empty.
    fn new(sequence: u64, StoredEntry { byte_offset, entry, deleted_by }: StoredEntry, offset: Option<u64>) -> Self {
        let content = match (deleted_by, offset) {
            (Some(delete_sequence), _) => SampledContent::DeletedBy(delete_sequence),
            (None, Some(offset)) => SampledContent::Live(SampleContent::from_blob(&entry.blob, offset)),
            (None, None) => SampledContent::Live(SampleContent::Chunk(Vec::new())),
        };
        Self { header: entry.header, sequence, byte_offset, content }
    }
}

/// Answers `challenge` with proofs against the latest stored checkpoint.
pub fn build_answer(
    store: &impl LogReader,
    challenge: &Challenge,
    read_position: impl Fn(&Checkpoint, u64) -> Result<(u64, StoredEntry), StorageError>,
) -> Result<ChallengeAnswer, AnswerError> {
    build_answer_with_entries(store, challenge, &[], read_position, |_, _| unreachable!("no entry is sampled"))
}

/// Like [`build_answer`], and also covers `entry_positions`. `read_entry` returns the entry with a sequence number.
pub fn build_answer_with_entries(
    store: &impl LogReader,
    challenge: &Challenge,
    entry_positions: &[EntryPosition],
    read_position: impl Fn(&Checkpoint, u64) -> Result<(u64, StoredEntry), StorageError>,
    read_entry: impl Fn(&Checkpoint, u64) -> Result<StoredEntry, StorageError>,
) -> Result<ChallengeAnswer, AnswerError> {
    let request = &challenge.request;
    request.check_limits().map_err(|error| Refusal::Invalid(error.to_string()))?;
    let challenged = &request.checkpoint.checkpoint;
    let get_checkpoint = || -> Result<_, AnswerError> {
        let signed = store.get_checkpoint(&challenged.bucket)?.filter(|signed| {
            signed.checkpoint.size >= challenged.size && signed.checkpoint.byte_count >= challenged.byte_count
        });
        Ok(signed.ok_or(Refusal::CatchingUp)?)
    };
    let stored = get_checkpoint()?.checkpoint;
    let mut entries = read_samples(read_position, challenge, &ExonerationScope::from_challenge(challenge), &stored)?;
    for position in entry_positions {
        let entry = read_entry(&stored, position.sequence)?;
        let offset = position.get_offset(entry.entry.header.blob_length);
        entries.push(SampledEntry::new(position.sequence, entry, offset));
    }
    // The positions are public, so the owner can delete their blobs while they are read.
    let signed = get_checkpoint()?;
    let checkpoint = &signed.checkpoint;
    let samples = prove_samples(store, checkpoint, entries)?;
    let (path, collapse) = prove_prefix(store, &checkpoint.bucket, (challenged.size, checkpoint.size))?;
    // The ledger lacks the peaks of the challenged checkpoint, so it could not check a partial proof.
    let path = if collapse.is_some() { Vec::new() } else { path };
    let samples = collapse.into_iter().map(Sample::from_collapse).chain(samples).collect();
    Ok(ChallengeAnswer { checkpoint: signed, path, samples })
}

/// Shows that this provider holds the part of `challenge` that it has received.
pub fn build_exoneration(
    store: &impl LogReader,
    challenge: &Challenge,
    read_position: impl Fn(&Checkpoint, u64) -> Result<(u64, StoredEntry), StorageError>,
) -> Result<Exoneration, AnswerError> {
    let (challenged, bucket) = (&challenge.request.checkpoint, challenge.request.bucket());
    let signed = match store.get_checkpoint(&bucket)? {
        Some(signed) if signed.checkpoint.epoch == challenged.checkpoint.epoch => signed,
        // A primary co-signs an epoch's first checkpoint before it stores any checkpoint of that epoch.
        Some(signed) if signed.checkpoint.root == challenged.checkpoint.root => challenged.clone(),
        Some(_) => return Err(Refusal::CatchingUp.into()),
        None => return Ok(Exoneration { checkpoint: None, ground: ExonerationGround::Samples(Vec::new()) }),
    };
    build_scoped_exoneration(store, challenge, (&ExonerationScope::from_challenge(challenge), signed), read_position)
}

/// Shows that this provider holds the part of `challenge` below `signed`, its latest checkpoint, except for the losses
/// of `scope`.
pub fn build_scoped_exoneration(
    store: &impl LogReader,
    challenge: &Challenge,
    (scope, signed): (&ExonerationScope, SignedCheckpoint),
    read_position: impl Fn(&Checkpoint, u64) -> Result<(u64, StoredEntry), StorageError>,
) -> Result<Exoneration, AnswerError> {
    let bucket = challenge.request.bucket();
    let entries = read_samples(read_position, challenge, scope, &signed.checkpoint)?;
    let is_deleting = entries.iter().any(|entry| matches!(entry.content, SampledContent::DeletedBy(_)));
    let target = store.load_bucket(&bucket)?.and_then(|state| state.pending?.get_target().cloned());
    let later = target.or(store.get_checkpoint(&bucket)?);
    let ground = match later.filter(|later| later.checkpoint.count_dead_bytes() > signed.checkpoint.count_dead_bytes())
    {
        Some(later) if is_deleting => ExonerationGround::LaterDeletion(Box::new(later)),
        _ => ExonerationGround::Samples(prove_samples(store, &signed.checkpoint, entries)?),
    };
    Ok(Exoneration { checkpoint: Some(signed), ground })
}

/// Shows that this provider holds the part of `challenge` below `held`, a checkpoint of its log. `None` is the empty log.
pub fn build_partial_exoneration(
    store: &impl LogReader,
    challenge: &Challenge,
    held: Option<SignedCheckpoint>,
    read_position: impl Fn(&Checkpoint, u64) -> Result<(u64, StoredEntry), StorageError>,
) -> Result<Exoneration, AnswerError> {
    let checkpoint = held.as_ref().map_or(Checkpoint::initial(challenge.request.bucket()), |signed| signed.checkpoint);
    let entries = read_samples(read_position, challenge, &ExonerationScope::from_challenge(challenge), &checkpoint)?;
    let samples = prove_samples(store, &checkpoint, entries)?;
    Ok(Exoneration { checkpoint: held, ground: ExonerationGround::Samples(samples) })
}

/// Reads the positions of `challenge` that lie below `checkpoint`.
fn read_samples(
    read_position: impl Fn(&Checkpoint, u64) -> Result<(u64, StoredEntry), StorageError>,
    challenge: &Challenge,
    scope: &ExonerationScope,
    checkpoint: &Checkpoint,
) -> Result<Vec<SampledEntry>, StorageError> {
    let (mut entries, mut live_count) = (Vec::new(), 0);
    for position in scope.list_positions(challenge, checkpoint.byte_count) {
        if live_count == challenge.request.sample_count {
            break;
        }
        let (sequence, entry) = read_position(checkpoint, position)?;
        live_count += u8::from(entry.deleted_by.is_none());
        let offset = position.checked_sub(entry.byte_offset);
        entries.push(SampledEntry::new(sequence, entry, offset));
    }
    Ok(entries)
}

/// Fails with [`Refusal::CatchingUp`] if `checkpoint` lacks the delete entry of one of `entries`.
fn prove_samples(
    store: &impl LogReader,
    checkpoint: &Checkpoint,
    entries: Vec<SampledEntry>,
) -> Result<Vec<Sample>, AnswerError> {
    let bucket = &checkpoint.bucket;
    let prove_sample = |SampledEntry { header, sequence, byte_offset, content }| {
        let content = match content {
            SampledContent::Live(content) => content,
            SampledContent::DeletedBy(sequence) if sequence >= checkpoint.size => {
                return Err(Refusal::CatchingUp.into());
            }
            SampledContent::DeletedBy(sequence) => {
                let deletion = prove_deletion(store, bucket, sequence, checkpoint.size)?;
                match deletion.entry.header.kind {
                    EntryKind::Delete => SampleContent::Deleted(Box::new(deletion)),
                    EntryKind::Collapse => return Ok(Sample::from_collapse(deletion)),
                    // It has been collapsed since the position was read.
                    EntryKind::Blob | EntryKind::Policy => return Err(Refusal::CatchingUp.into()),
                }
            }
        };
        let path = prove_inclusion(sequence, checkpoint.size, |node| store.get_node(bucket, node))?;
        Ok(Sample { header, proof: EntryProof { sequence, byte_offset, path }, content })
    };
    entries.into_iter().map(prove_sample).collect()
}
