//! What a writer or verifier remembers of an archive's entries: the tree's peaks , and what is omitted without a proof so far.

use std::collections::BTreeMap;

use roaring::RoaringTreemap;

use super::{EntryFrame, RunFrame, UnconfirmedTail, to_malformed};
use crate::deletion::Deletion;
use crate::error::check_field;
use crate::mmr::check_root;
use crate::{BucketId, Checkpoint, Collapse, Digest, EntryHeader, EntryKind, LogPosition, VerifyError};

#[derive(Clone, Debug)]
pub struct ArchivedLog {
    bucket: BucketId,
    end: LogPosition,
    deleted_count: u64,
    stored_byte_count: u64,
    /// The entries without a blob that no delete entry covers yet.
    uncovered: RoaringTreemap,
    /// The start and end of each run that no collapse entry covers yet.
    uncovered_runs: BTreeMap<u64, u64>,
    lost_count: u64,
    first_lost_sequence: Option<u64>,
    last_policy_sequence: Option<u64>,
    /// True if a damaged entry may cover the uncovered ones.
    has_damaged_deletion: bool,
    /// The end of the checkpoint's entries, if unconfirmed ones follow.
    tail: Option<(LogPosition, UnconfirmedTail)>,
}

impl ArchivedLog {
    pub(super) fn new(bucket: BucketId) -> Self {
        Self {
            bucket,
            end: LogPosition::default(),
            deleted_count: 0,
            stored_byte_count: 0,
            uncovered: RoaringTreemap::new(),
            uncovered_runs: BTreeMap::new(),
            lost_count: 0,
            first_lost_sequence: None,
            last_policy_sequence: None,
            has_damaged_deletion: false,
            tail: None,
        }
    }

    pub fn last_policy_sequence(&self) -> Option<u64> {
        self.last_policy_sequence
    }

    pub fn bucket(&self) -> BucketId {
        self.bucket
    }

    pub fn size(&self) -> u64 {
        self.end.frontier.size()
    }

    /// Returns the total length of the entries' blobs, deleted ones included.
    pub fn byte_count(&self) -> u64 {
        self.end.byte_count
    }

    pub fn deleted_count(&self) -> u64 {
        self.deleted_count
    }

    /// Returns the total length of the blobs that are not omitted.
    pub fn stored_byte_count(&self) -> u64 {
        self.stored_byte_count
    }

    /// Returns the first entry whose blob is omitted although no entry so far deletes it.
    pub fn find_uncovered_entry(&self) -> Option<u64> {
        self.uncovered.min().into_iter().chain(self.uncovered_runs.keys().next().copied()).min()
    }

    /// Returns the number of entries that no primary returned.
    pub fn lost_count(&self) -> u64 {
        self.lost_count
    }

    pub fn first_lost_sequence(&self) -> Option<u64> {
        self.first_lost_sequence
    }

    /// Returns true if entry `sequence` is omitted, and no intact entry deletes or collapses it.
    pub fn is_uncovered(&self, sequence: u64) -> bool {
        let run = self.uncovered_runs.range(..=sequence).next_back();
        self.uncovered.contains(sequence) || run.is_some_and(|(_, end)| sequence < *end)
    }

    /// Returns the sequence number of the first unconfirmed entry.
    pub fn get_tail_start(&self) -> Option<u64> {
        self.tail.as_ref().map(|(start, _)| start.frontier.size())
    }

    /// Returns true if the issuer key, which revoked devices keep, has signed the unconfirmed entries.
    pub fn has_certified_tail(&self) -> bool {
        self.get_tail().is_some_and(|tail| tail.certificate.is_some())
    }

    /// Returns the root that the log would have after the entries of `headers`.
    pub fn compute_root_after<'a>(&self, headers: impl IntoIterator<Item = &'a EntryHeader>) -> Digest {
        let mut end = self.end.clone();
        headers
            .into_iter()
            .for_each(|header| end.append_entry(self.bucket, header.id(), header.blob_length, |_, _| ()));
        end.frontier.root()
    }

    pub(super) fn get_tail(&self) -> Option<&UnconfirmedTail> {
        self.tail.as_ref().map(|(_, tail)| tail)
    }

    pub(super) fn start_tail(&mut self, tail: UnconfirmedTail) -> Result<(), VerifyError> {
        check_field("number of earlier tails", 0, self.tail.iter().count())?;
        self.check_coverage()?;
        self.tail = Some((self.end.clone(), tail));
        Ok(())
    }

    /// After an error the log is unchanged.
    pub(super) fn append_run(&mut self, frame: &RunFrame) -> Result<(), VerifyError> {
        self.end.append_run(&frame.run, |_, _| ())?;
        let sequences = &frame.run.bounds.sequences;
        if frame.collapsed_by.is_some() {
            self.uncovered_runs.insert(sequences.start, sequences.end);
            self.deleted_count += sequences.end - sequences.start;
        } else {
            self.first_lost_sequence.get_or_insert(sequences.start);
            self.lost_count += sequences.end - sequences.start;
        }
        Ok(())
    }

    /// `blob` is required unless the entry is ciphertext. After an error the log is unchanged.
    pub(super) fn append_entry(&mut self, frame: &EntryFrame, blob: Option<&[u8]>) -> Result<(), VerifyError> {
        check_field("bucket", self.bucket, frame.header.bucket)?;
        match (frame.header.kind, blob) {
            (EntryKind::Blob, _) => {}
            (kind, None) => return Err(to_malformed(format!("the blob of a {kind:?} entry is omitted"))),
            (EntryKind::Delete, Some(blob)) => {
                Deletion::from_blob(blob)?
                    .ranges()
                    .iter()
                    .for_each(|range| _ = self.uncovered.remove_range(range.clone()));
            }
            (EntryKind::Collapse, Some(blob)) => {
                for run in Collapse::from_blob(blob)?.runs {
                    self.uncovered.remove_range(run.sequences.clone());
                    self.uncovered_runs.extract_if(run.sequences.clone(), |_, end| *end <= run.sequences.end).count();
                }
            }
            (EntryKind::Policy, Some(_)) => {}
        }
        self.append_leaf(frame);
        Ok(())
    }

    pub(super) fn append_damaged_entry(&mut self, frame: &EntryFrame) -> Result<(), VerifyError> {
        check_field("bucket", self.bucket, frame.header.bucket)?;
        self.has_damaged_deletion |= matches!(frame.header.kind, EntryKind::Delete | EntryKind::Collapse);
        self.append_leaf(frame);
        Ok(())
    }

    fn append_leaf(&mut self, EntryFrame { sequence, header, deleted_by }: &EntryFrame) {
        if header.kind == EntryKind::Policy {
            self.last_policy_sequence = Some(*sequence);
        }
        if deleted_by.is_some() {
            self.uncovered.insert(*sequence);
            self.deleted_count += 1;
        } else {
            self.stored_byte_count += u64::from(header.blob_length);
        }
        self.end.append_entry(self.bucket, header.id(), header.blob_length, |_, _| ());
    }

    /// Checks that the entries are exactly those of `checkpoint` and the tail, and that only deleted blobs are omitted.
    pub(super) fn check_complete(&self, checkpoint: &Checkpoint) -> Result<(), VerifyError> {
        let end = self.tail.as_ref().map_or(&self.end, |(start, _)| start);
        check_field("entry count", checkpoint.size, end.frontier.size())?;
        check_root(&checkpoint.root, end.frontier.root())?;
        self.get_tail().map_or(Ok(()), |tail| check_root(&tail.root, self.end.frontier.root()))?;
        self.check_coverage()
    }

    fn check_coverage(&self) -> Result<(), VerifyError> {
        match self.find_uncovered_entry().filter(|_| !self.has_damaged_deletion) {
            Some(sequence) => Err(to_malformed(format!("the blob of entry {sequence} is omitted but not deleted"))),
            None => Ok(()),
        }
    }
}
