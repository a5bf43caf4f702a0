//! Ranges and archives may replace entries by hashes only where a collapse entry says so.

use bucketlog_proof::file::archive::*;
use bucketlog_proof::*;

use crate::archive::sign_trailer;
use crate::fixture::Fixture;

const HORIZON: Horizon = Horizon { write_time_us: 1000, collapse_count: 1 };

/// Returns a log whose entry 6 collapses entries `start..end`.
fn build_log(start: usize, end: usize) -> (Fixture, VerifiedCheckpoint) {
    let collapse = Collapse { runs: vec![Fixture::new().load_run(start, end).bounds] };
    let fixture = Fixture::with_entries(|entries| {
        entries[6] = collapse.to_entry(entries[0].header.bucket, PublicKey([1; 32]), HORIZON).unwrap();
    });
    let checkpoint = fixture.verify_checkpoint(fixture.get_signed_checkpoint()).unwrap();
    (fixture, checkpoint)
}

/// Returns the log from `first` on, with `start..end` as a run.
fn build_range(fixture: &Fixture, first: usize, start: usize, end: usize) -> LogRange {
    let mut range = fixture.prove_range(first, 7);
    range.entries.drain(start - first..end - first);
    range.runs.push(fixture.load_run(start, end));
    range.deletions.push(DeletionProof { entry: fixture.entries[6].clone(), proof: fixture.prove_entry(6) });
    range
}

fn list_runs() -> impl Iterator<Item = (usize, usize)> {
    (0..6).flat_map(|start| (start + 1..=6).map(move |end| (start, end)))
}

#[test]
fn range_may_replace_exactly_the_listed_run() {
    for listed @ (start, end) in list_runs() {
        let (fixture, checkpoint) = build_log(start, end);
        for other in list_runs() {
            let result = build_range(&fixture, 0, other.0, other.1).verify(&checkpoint, 0);
            assert_eq!(result.is_ok(), other == listed, "{other:?} in place of {listed:?}");
        }
        let range = build_range(&fixture, start, start, end);
        let unpacked = PackedRange::from(range.clone()).unpack(fixture.record.bucket).unwrap();
        for first in 0..7 {
            assert_eq!(unpacked.verify(&checkpoint, first as u64).is_ok(), (start..end).contains(&first));
            let is_split = start < first && first < end;
            assert_eq!(checkpoint.find_split_run(first as u64, &range.deletions).is_some(), is_split);
        }
        let entries = range.into_entries(end as u64 - 1..u64::MAX);
        assert_eq!((entries[0].deleted_by, entries[0].collapsed_run.is_some()), (Some(6), true));
        assert!(entries[1..].iter().map(|item| &item.entry).eq(&fixture.entries[end..]));
    }
}

#[test]
fn split_run_is_that_of_the_latest_collapse_entry() {
    let bounds = [3, 5].map(|end| Fixture::new().load_run(1, end).bounds);
    let fixture = Fixture::with_entries(|entries| {
        for (sequence, run) in [5, 6].into_iter().zip(bounds.clone()) {
            let collapse = Collapse { runs: vec![run] };
            entries[sequence] = collapse.to_entry(entries[0].header.bucket, PublicKey([1; 32]), HORIZON).unwrap();
        }
    });
    let checkpoint = fixture.verify_checkpoint(fixture.get_signed_checkpoint()).unwrap();
    for sequences in [[5, 6], [6, 5]] {
        let proofs = sequences.map(|sequence| DeletionProof {
            entry: fixture.entries[sequence].clone(),
            proof: fixture.prove_entry(sequence),
        });
        assert_eq!(checkpoint.find_split_run(2, &proofs).unwrap().0, bounds[1]);
    }
}

#[test]
fn altered_run_or_collapse_entry_is_rejected() {
    let (fixture, checkpoint) = build_log(1, 5);
    let changes: [fn(&mut LogRange); 7] = [
        |range| range.runs[0].subtrees[1].0[0] ^= 1,
        |range| _ = range.runs[0].subtrees.pop(),
        |range| range.runs[0].bounds.bytes.end += 1,
        |range| range.runs.push(range.runs[0].clone()),
        |range| range.deletions.clear(),
        |range| range.deletions[0].proof.sequence = 5,
        |range| range.deletions[0].entry.header.kind = EntryKind::Blob,
    ];
    for (index, change_range) in changes.into_iter().enumerate() {
        let mut range = build_range(&fixture, 0, 1, 5);
        change_range(&mut range);
        assert!(range.verify(&checkpoint, 0).is_err(), "change {index}");
    }
    // The collapse entry of another log.
    let mut range = build_range(&fixture, 0, 0, 5);
    range.deletions = build_range(&build_log(0, 5).0, 0, 0, 5).deletions;
    assert!(range.verify(&checkpoint, 0).is_err() && checkpoint.find_split_run(1, &range.deletions).is_none());
}

#[test]
fn archive_reports_every_run_that_no_collapse_entry_covers() {
    let (fixture, _) = build_log(1, 5);
    let write_archive = |start: usize, end: usize, collapsed_by| {
        let mut writer = ArchiveWriter::new(Vec::new(), fixture.genesis.clone(), fixture.record.bucket)?;
        for (index, entry) in fixture.entries.iter().enumerate() {
            if index == start {
                writer.write_run(RunFrame { run: fixture.load_run(start, end), collapsed_by })?;
            } else if !(start..end).contains(&index) {
                writer.write_entry(entry.header.clone(), &entry.blob, None)?;
            }
        }
        let (bytes, _) = writer.finish(sign_trailer(&fixture, fixture.get_signed_checkpoint()))?;
        verify_archive(&bytes[..], &fixture.genesis).map(|summary| (summary.deleted_count, summary.lost_count))
    };
    assert_eq!(write_archive(1, 5, Some(6)).unwrap(), (4, 0));
    assert_eq!(write_archive(0, 1, None).unwrap(), (0, 1));
    assert!(write_archive(0, 5, Some(6)).is_err() && write_archive(1, 6, Some(6)).is_err());
}

#[test]
fn horizon_covers_only_old_write_ids_with_a_time() {
    let (fixture, _) = build_log(1, 5);
    assert_eq!(Horizon::from_header(&fixture.entries[6].header), Some(HORIZON));
    for (time_us, kind, is_covered) in [
        (0, EntryKind::Blob, false),
        (1000, EntryKind::Blob, true),
        (1001, EntryKind::Delete, false),
        (5, EntryKind::Policy, false),
    ] {
        let header = EntryHeader { kind, write_id: WriteId::from_time(time_us, [9; 5]), ..fixture.entries[0].header };
        assert_eq!(dispute::is_revoked_by(&header, false, &fixture.entries[6]), is_covered);
    }
}
