//! Every change to an archive fails verification, with the position of the change.

use bucketlog_proof::file::archive::*;
use bucketlog_proof::*;

use crate::fixture::{ENTRY_COUNT, Fixture, TIME_MS, derive_key};

/// An archive, and the offset of each entry's frame and of the trailer.
struct Sample {
    fixture: Fixture,
    bytes: Vec<u8>,
    offsets: Vec<usize>,
}

pub fn sign_trailer(fixture: &Fixture, checkpoint: SignedCheckpoint) -> ArchiveTrailer {
    let bucket_record = fixture.prove_record(Record::Bucket(fixture.record));
    let claims = ArchiveClaims {
        checkpoint: Some(checkpoint),
        bucket_record,
        is_fresh: true,
        unavailable_size: 0,
        time_ms: TIME_MS,
    };
    ArchiveTrailer::sign(claims, &fixture.owner, &fixture.network)
}

fn write_entries<'a>(fixture: &Fixture, entries: &[Entry], output: &'a mut Vec<u8>) -> ArchiveWriter<&'a mut Vec<u8>> {
    let mut writer = ArchiveWriter::new(output, fixture.genesis.clone(), fixture.record.bucket).unwrap();
    entries.iter().for_each(|entry| writer.write_entry(entry.header.clone(), &entry.blob, None).unwrap());
    writer
}

pub fn build_archive(fixture: &Fixture) -> Vec<u8> {
    let (trailer, mut bytes) = (sign_trailer(fixture, fixture.get_signed_checkpoint()), Vec::new());
    write_entries(fixture, &fixture.entries, &mut bytes).finish(trailer).unwrap();
    bytes
}

impl Sample {
    fn new() -> Self {
        let fixture = Fixture::new();
        let get_offset = |count| {
            let mut prefix = Vec::new();
            write_entries(&fixture, &fixture.entries[..count], &mut prefix);
            prefix.len()
        };
        let offsets = (0..=ENTRY_COUNT).map(get_offset).collect();
        Self { bytes: build_archive(&fixture), fixture, offsets }
    }

    /// Returns the offset, sequence number and message of the error.
    #[track_caller]
    fn get_failure(&self, bytes: &[u8]) -> (usize, usize, String) {
        match verify_archive(bytes, &self.fixture.genesis) {
            Err(ArchiveError::Invalid { offset, sequence, cause }) => {
                (offset as usize, sequence as usize, cause.to_string())
            }
            result => panic!("expected an invalid archive, actual {result:?}"),
        }
    }

    #[track_caller]
    fn assert_failure_at(&self, bytes: &[u8], changed_offset: usize) {
        let (offset, sequence, cause) = self.get_failure(bytes);
        let part_index = self.offsets.partition_point(|start| *start <= changed_offset);
        assert_eq!(sequence, part_index.saturating_sub(1), "offset {changed_offset}: {cause}");
        let part_start = part_index.checked_sub(1).map_or(0, |index| self.offsets[index]);
        assert!((part_start..=changed_offset).contains(&offset), "offset {changed_offset}: {offset}, {cause}");
    }

    /// Returns the archive with the entries of `sequences`, in that order.
    fn select_entries(&self, sequences: impl IntoIterator<Item = usize>) -> Vec<u8> {
        let mut bytes = self.bytes[..self.offsets[0]].to_vec();
        sequences.into_iter().for_each(|index| bytes.extend(&self.bytes[self.offsets[index]..self.offsets[index + 1]]));
        [&bytes, &self.bytes[self.offsets[ENTRY_COUNT]..]].concat()
    }
}

#[test]
fn archive_is_valid_only_on_its_network() {
    let Sample { mut fixture, bytes, .. } = Sample::new();
    let summary = verify_archive(&*bytes, &fixture.genesis).unwrap();
    assert_eq!((summary.checkpoint, summary.owner, summary.is_fresh), (fixture.checkpoint, fixture.record.owner, true));
    fixture.genesis.ledger_nodes.pop();
    assert!(verify_archive(&*bytes, &fixture.genesis).unwrap_err().to_string().contains("network mismatch"));
}

#[test]
fn every_flipped_bit_is_located() {
    let sample = Sample::new();
    for bit_index in 0..8 * sample.bytes.len() {
        let mut bytes = sample.bytes.clone();
        bytes[bit_index / 8] ^= 1 << (bit_index % 8);
        assert!(is_archive(&bytes));
        sample.assert_failure_at(&bytes, bit_index / 8);
    }
}

#[test]
fn every_truncation_and_a_suffix_are_located() {
    let sample = Sample::new();
    for length in 0..sample.bytes.len() {
        sample.assert_failure_at(&sample.bytes[..length], length);
    }
    sample.assert_failure_at(&[&sample.bytes[..], b"\n"].concat(), sample.bytes.len());
}

#[test]
fn missing_repeated_and_swapped_entries_are_located() {
    let sample = Sample::new();
    for index in 0..ENTRY_COUNT {
        sample
            .assert_failure_at(&sample.select_entries((0..index).chain(index + 1..ENTRY_COUNT)), sample.offsets[index]);
        sample.assert_failure_at(
            &sample.select_entries((0..=index).chain(index..ENTRY_COUNT)),
            sample.offsets[index + 1],
        );
        for other_index in index + 1..ENTRY_COUNT {
            let mut sequences: Vec<_> = (0..ENTRY_COUNT).collect();
            sequences.swap(index, other_index);
            sample.assert_failure_at(&sample.select_entries(sequences), sample.offsets[index]);
        }
    }
}

#[test]
fn forgery_with_valid_checksums_fails_at_the_trailer() {
    let sample = Sample::new();
    let (fixture, trailer_bytes) = (&sample.fixture, &sample.bytes[sample.offsets[ENTRY_COUNT]..]);
    let (mut entries, mut bytes) = (fixture.entries.clone(), Vec::new());
    entries.swap(1, 2);
    write_entries(fixture, &entries, &mut bytes);
    assert!(sample.get_failure(&[&bytes, trailer_bytes].concat()).2.contains("root mismatch"));

    bytes.clear();
    let mut writer = write_entries(fixture, &fixture.entries[..ENTRY_COUNT - 1], &mut bytes);
    writer.write_entry(fixture.entries[ENTRY_COUNT - 1].header.clone(), &[], Some(7)).unwrap();
    assert!(sample.get_failure(&[&bytes, trailer_bytes].concat()).2.contains("entry 6 is omitted but not deleted"));
}

#[test]
fn trailer_needs_two_primaries_and_the_exporter() {
    let fixture = Fixture::new();
    let finish = |trailer| write_entries(&fixture, &fixture.entries, &mut Vec::new()).finish(trailer).map(drop);
    let foreign = sign_trailer(&fixture, fixture.sign_checkpoint([&fixture.providers[0], &derive_key(99)]));
    assert!(finish(foreign).unwrap_err().to_string().contains("not a primary"));
    let mut altered = sign_trailer(&fixture, fixture.get_signed_checkpoint());
    altered.claims.is_fresh = false;
    assert!(finish(altered).unwrap_err().to_string().contains("invalid signature"));
}

#[test]
fn only_the_owner_can_add_unconfirmed_entries() {
    let fixture = Fixture::new();
    let write_archive = |signer: &SigningKey, is_fresh| {
        let mut bytes = Vec::new();
        let mut writer = write_entries(&fixture, &fixture.entries, &mut bytes);
        writer.write_tail(&fixture.entries[..2], signer)?;
        let claims = ArchiveClaims { is_fresh, ..sign_trailer(&fixture, fixture.get_signed_checkpoint()).claims };
        writer.finish(ArchiveTrailer::sign(claims, &fixture.owner, &fixture.network)).map(drop).map(|()| bytes)
    };
    let summary = verify_archive(&*write_archive(&fixture.owner, false).unwrap(), &fixture.genesis).unwrap();
    assert_eq!((summary.checkpoint, summary.unconfirmed_count), (fixture.checkpoint, 2));
    assert!(write_archive(&SigningKey::generate(), false).is_err());
    assert!(write_archive(&fixture.owner, true).unwrap_err().to_string().contains("a fresh archive"));
}

fn append_copies(archive: &[u8]) -> Vec<u8> {
    let mut bytes = archive.to_vec();
    write_copies(std::io::Cursor::new(archive), &mut bytes, |prefix| prefix.len() % 2 == 0).unwrap();
    bytes
}

#[test]
fn every_change_to_the_copies_fails_verification() {
    let sample = Sample::new();
    let (intact, start) = (append_copies(&sample.bytes), sample.bytes.len());
    verify_archive(&*intact, &sample.fixture.genesis).unwrap();
    for offset in start..intact.len() {
        let mut bytes = intact.clone();
        bytes[offset] ^= 1;
        sample.assert_failure_at(&bytes, offset);
        sample.assert_failure_at(&bytes[..=offset], offset);
    }
    sample.assert_failure_at(&[&intact[..], b"\n"].concat(), intact.len());

    // These copies have valid checksums, but are those of an archive with two entries exchanged.
    let (mut entries, mut other) = (sample.fixture.entries.clone(), Vec::new());
    entries.swap(1, 2);
    write_entries(&sample.fixture, &entries, &mut other);
    other.extend(&sample.bytes[sample.offsets[ENTRY_COUNT]..]);
    sample.assert_failure_at(&[&sample.bytes, &append_copies(&other)[start..]].concat(), start);
}
