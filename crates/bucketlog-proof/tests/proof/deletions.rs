//! Delete entries, and ranges that leave blobs out.

use std::ops::Range;

use bucketlog_proof::limits::{MAX_DELETION_RANGES, MAX_DELETION_SEQUENCES};
use bucketlog_proof::*;

use crate::fixture::Fixture;

/// Returns a log whose entry 2 is a policy, and whose entry 5 deletes entries 1 to 3 and 5 to 6.
fn build_log() -> Fixture {
    Fixture::with_entries(|entries| {
        let EntryHeader { bucket, write_id, writer, .. } = entries[0].header;
        let build_entry = |kind, blob| Entry::new(bucket, kind, write_id, writer, blob).unwrap();
        entries[2] = build_entry(EntryKind::Policy, encode(&Policy::default()).into());
        entries[5] = build_entry(EntryKind::Delete, Deletion::split_ranges([1..4, 5..7])[0].to_blob());
    })
}

/// Returns the whole log without the blobs at `omitted`, and with a proof of the delete entry.
fn build_range(fixture: &Fixture, omitted: &[usize]) -> LogRange {
    let mut range = fixture.prove_range(0, 7);
    omitted.iter().for_each(|&index| range.entries[index].blob.clear());
    range.deletions.push(DeletionProof { entry: fixture.entries[5].clone(), proof: fixture.prove_entry(5) });
    range
}

#[test]
fn range_may_omit_only_the_earlier_blobs_that_a_delete_entry_covers() {
    let fixture = build_log();
    let checkpoint = fixture.verify_checkpoint(fixture.get_signed_checkpoint()).unwrap();
    let range = build_range(&fixture, &[1, 3]);
    range.verify(&checkpoint, 0).unwrap();
    assert_eq!(range.list_deleting_sequences(), [None, Some(5), None, Some(5), None, None, None]);
    let deletion = range.deletions[0].verify(&checkpoint).unwrap();
    let is_released = |index: &usize| deletion.releases(*index as u64, &fixture.entries[*index].header);
    assert_eq!((0..7).filter(is_released).collect::<Vec<_>>(), [1, 3]);
    // The policy, a blob outside the ranges, the delete entry itself and a later blob.
    for withheld_index in [2, 4, 5, 6] {
        assert!(build_range(&fixture, &[1, 3, withheld_index]).verify(&checkpoint, 0).is_err());
    }
}

#[test]
fn altered_deletion_proof_is_rejected() {
    let fixture = build_log();
    let checkpoint = fixture.verify_checkpoint(fixture.get_signed_checkpoint()).unwrap();
    let alterations: [fn(&mut LogRange); 7] = [
        |range| range.deletions.clear(),
        |range| range.deletions[0].proof.sequence = 4,
        |range| range.deletions[0].proof.path[0].0[0] ^= 1,
        |range| range.deletions[0].entry.header.kind = EntryKind::Blob,
        |range| range.deletions[0].entry.blob = Deletion::split_ranges([1..4, 8..9])[0].to_blob(),
        |range| range.deletions = vec![range.deletions[0].clone(); 257],
        |range| range.entries[1].blob = vec![9].into(),
    ];
    for (index, alter) in alterations.into_iter().enumerate() {
        let mut range = build_range(&fixture, &[1, 3]);
        alter(&mut range);
        assert!(range.verify(&checkpoint, 0).is_err(), "alteration {index}");
    }
}

#[test]
fn malformed_or_oversized_deletion_is_rejected() {
    let too_many: Vec<_> = (0..=MAX_DELETION_RANGES as u64).map(|index| (2 * index, 2 * index + 1)).collect();
    let too_long = MAX_DELETION_SEQUENCES as u64 + 1;
    let cases = [vec![(1, 1)], vec![(2, 1)], vec![(0, 2), (2, 3)], vec![(4, 5), (0, 1)], vec![(0, too_long)], too_many];
    for ranges in cases.into_iter().chain([vec![(0, u64::MAX)]]) {
        assert!(Deletion::from_blob(&encode(&ranges)).is_err(), "{ranges:?}");
    }
}

#[test]
fn split_ranges_cover_exactly_their_input() {
    for (count, stride, max_length) in [(0, 1, 1), (400, 7919, 4), (400, 3, 5), (9, 7919, 10_000), (300, 104_729, 90)] {
        let build_range = |index: u64| index * stride % 40_000..index * stride % 40_000 + index * 7717 % max_length;
        let ranges: Vec<Range<u64>> = (0..count).map(build_range).collect();
        let expected: std::collections::BTreeSet<u64> = ranges.iter().cloned().flatten().collect();
        let mut actual = Vec::new();
        for deletion in Deletion::split_ranges(ranges) {
            assert_eq!(Deletion::from_blob(&deletion.to_blob()).unwrap(), deletion);
            actual.extend(deletion.ranges().iter().cloned().flatten());
        }
        assert_eq!(actual, Vec::from_iter(expected));
    }
}

#[test]
fn packed_range_is_restored_exactly_and_no_flipped_bit_changes_what_verifies() {
    let fixture = build_log();
    let checkpoint = fixture.verify_checkpoint(fixture.get_signed_checkpoint()).unwrap();
    let unpack_bytes = |bytes: &[u8]| {
        let range = decode::<PackedRange>(bytes)?.unpack(checkpoint.checkpoint().bucket)?;
        range.verify(&checkpoint, 0).map(|end| (LogRange::clone(&range), end))
    };
    let range = build_range(&fixture, &[1, 3]);
    let bytes = encode(&PackedRange::from(range.clone()));
    assert_eq!(unpack_bytes(&bytes), Ok((range.clone(), range.verify(&checkpoint, 0).unwrap())));
    for bit_index in 0..8 * bytes.len() {
        let mut altered = bytes.clone();
        altered[bit_index / 8] ^= 1 << (bit_index % 8);
        assert!(unpack_bytes(&altered).is_err(), "bit {bit_index}");
    }
    assert!(unpack_bytes(&encode(&PackedRange::from(build_range(&fixture, &[1, 3, 4])))).is_err());
}

#[test]
fn entries_without_bytes_end_at_a_limit_that_leaves_deletion_and_then_revocation() {
    let limits = market::Limits { quota_bytes: 0, write_limit_bytes: 60 << 20, paid_until_ms: 0 };
    for (kind, max_count) in [(EntryKind::Blob, 2 << 18), (EntryKind::Delete, 5 << 18), (EntryKind::Policy, 6 << 18)] {
        assert!(limits.check_entry_count(kind, max_count, 0).is_ok());
        assert!(limits.check_entry_count(kind, max_count + 1, 0).is_err());
    }
}
