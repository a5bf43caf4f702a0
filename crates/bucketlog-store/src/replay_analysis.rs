//! The first pass of a replay, which finds what later records imply for earlier ones.
//!
//! A lost record truncates its log. The records that followed it stay in the journal, *abandoned*, and the log continues
//! from the smaller size. So a record is abandoned if a later update of the same log starts below its end.

use std::collections::BTreeMap;
use std::ops::Range;

use bucketlog_proof::BucketId;
use bucketlog_protocol::StorageError;
use foldhash::HashMap;

use crate::journal::frame::{Location, RecordKind};
use crate::journal::restoration::scan_history;
use crate::journal::scan::ScanItem;
use crate::journal::segments::Segments;
use crate::pack::{PackRecord, PackReference};
use crate::record::UpdateRecord;
use crate::runs::RunRecord;

#[derive(Default)]
pub(crate) struct ReplayAnalysis {
    buckets: HashMap<BucketId, BucketAnalysis>,
}

#[derive(Default)]
struct BucketAnalysis {
    /// The size that the latest log has at least, if no record is lost.
    size: u64,
    /// The journal position of each update that reduced the size, in order.
    reductions: Vec<(u64, Reduction)>,
    runs: Replacements,
    packs: Replacements,
    /// The position after which the log has no checkpoint with signatures.
    signed_end: Option<u64>,
}

/// The end and the location of the latest run or pack, by `log_start` and first sequence number.
#[derive(Default)]
struct Replacements(BTreeMap<(Option<u64>, u64), (u64, Location)>);

impl Replacements {
    fn find_record(&self, log_start: Option<u64>, sequence: u64) -> Option<Location> {
        let (_, &(end, location)) = self.0.range((log_start, 0)..=(log_start, sequence)).next_back()?;
        (end > sequence).then_some(location)
    }

    fn add_record(&mut self, log_start: Option<u64>, Range { start, end }: Range<u64>, location: Location) {
        if start < end {
            self.0.extract_if((log_start, start)..(log_start, end), |_, _| true).count();
            self.0.insert((log_start, start), (end, location));
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Reduction {
    Deletion,
    Truncation { size: u64 },
}

impl ReplayAnalysis {
    /// Reads the journal from the record at `start` on.
    pub fn scan_records(segments: &Segments, seed: u64, start: u64) -> Result<Self, StorageError> {
        let mut analysis = Self::default();
        scan_history(
            segments,
            seed,
            start..u64::MAX,
            |_| start > 0,
            |item| {
                if let ScanItem::Record { kind, location, body } = item {
                    // The second pass reports a record that cannot be decoded.
                    analysis.add_record(kind, location, body).ok();
                }
                Ok(())
            },
        )?;
        Ok(analysis)
    }

    /// Returns true if the bucket's record at `position`, which needs a log of `end_size` entries, is abandoned.
    pub fn is_abandoned(&self, bucket: &BucketId, position: u64, end_size: u64) -> bool {
        self.list_reductions(bucket, position)
            .take_while(|reduction| *reduction != Reduction::Deletion)
            .any(|reduction| matches!(reduction, Reduction::Truncation { size } if size < end_size))
    }

    pub fn is_log_deleted_after(&self, bucket: &BucketId, position: u64) -> bool {
        self.list_reductions(bucket, position).any(|reduction| reduction == Reduction::Deletion)
    }

    pub fn has_truncation(&self, bucket: &BucketId) -> bool {
        self.list_reductions(bucket, 0).any(|reduction| reduction != Reduction::Deletion)
    }

    /// Returns the record of the latest run that contains entry `sequence`.
    pub fn find_run(&self, bucket: &BucketId, log_start: Option<u64>, sequence: u64) -> Option<Location> {
        self.buckets.get(bucket)?.runs.find_record(log_start, sequence)
    }

    pub fn find_pack(&self, bucket: &BucketId, log_start: Option<u64>, sequence: u64) -> Option<Location> {
        self.buckets.get(bucket)?.packs.find_record(log_start, sequence)
    }

    /// Abandons the bucket's records after its last checkpoint with signatures, which is at `position` and has `size`.
    pub fn truncate_log(&mut self, bucket: BucketId, position: u64, size: u64) {
        let analysis = self.buckets.entry(bucket).or_default();
        let expected_size = analysis.size;
        analysis.add_update(u64::MAX, size..expected_size);
        analysis.signed_end = Some(position);
    }

    pub fn is_after_signed_end(&self, bucket: &BucketId, position: u64) -> bool {
        self.buckets.get(bucket).and_then(|analysis| analysis.signed_end).is_some_and(|end| position > end)
    }

    /// Lists each bucket with the size that its log has at least, if no record is lost.
    pub fn list_sizes(&self) -> impl Iterator<Item = (BucketId, u64)> {
        self.buckets.iter().map(|(bucket, analysis)| (*bucket, analysis.size))
    }

    fn list_reductions(&self, bucket: &BucketId, position: u64) -> impl Iterator<Item = Reduction> {
        let reductions = self.buckets.get(bucket).map_or(&[][..], |analysis| &analysis.reductions);
        reductions[reductions.partition_point(|other| other.0 <= position)..].iter().map(|(_, reduction)| *reduction)
    }

    pub fn add_record(&mut self, kind: RecordKind, location: Location, body: &[u8]) -> std::io::Result<()> {
        match kind {
            RecordKind::Update => {
                let record: UpdateRecord = borsh::from_slice(body)?;
                let analysis = self.buckets.entry(record.bucket).or_default();
                if record.is_log_deleted {
                    analysis.reductions.push((location.position, Reduction::Deletion));
                    analysis.size = 0;
                } else if !record.is_pending_only() {
                    analysis.add_update(location.position, record.previous_size..record.get_end_size());
                }
            }
            RecordKind::PackReference => {
                let PackReference { bucket, previous_size, .. } = borsh::from_slice(body)?;
                let sequences = previous_size.0..previous_size.0.saturating_add(1);
                self.buckets.entry(bucket).or_default().add_update(location.position, sequences);
            }
            RecordKind::Run => {
                let record: RunRecord = borsh::from_slice(body)?;
                let analysis = self.buckets.entry(record.bucket).or_default();
                analysis.runs.add_record(record.log_start, record.get_sequences(), location);
                analysis.size = analysis.size.max(record.get_sequences().end);
            }
            RecordKind::Pack => {
                let record: PackRecord = borsh::from_slice(body)?;
                let analysis = self.buckets.entry(record.bucket).or_default();
                analysis.packs.add_record(record.log_start, record.get_sequences(), location);
            }
            _ => (),
        }
        Ok(())
    }
}

impl BucketAnalysis {
    fn add_update(&mut self, position: u64, sequences: Range<u64>) {
        if sequences.start < self.size {
            let deletion = self.reductions.iter().rfind(|(_, reduction)| *reduction == Reduction::Deletion);
            let log_start = deletion.map_or(0, |(position, _)| *position);
            for Replacements(records) in [&mut self.runs, &mut self.packs] {
                records.retain(|_, (end, location)| *end <= sequences.start || location.position < log_start);
            }
            self.reductions.push((position, Reduction::Truncation { size: sequences.start }));
        }
        self.size = sequences.end;
    }
}
