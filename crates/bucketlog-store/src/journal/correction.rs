//! Restores a record in which one bit has flipped. See `journal/bucket-damage.md`.

use super::frame::{HEADER_BYTES, Header, RecordKind};

/// Other damage to a body resembles one flipped bit with a probability of its bit count over 2^48, or over 2^32
/// before version 3.
pub(super) const MAX_CORRECTED_BYTES: usize = 128 << 10;
/// That of CRC-32, bit-reflected.
const POLYNOMIAL: u32 = 0xedb8_8320;

/// Returns the kind and the original body of `record`, the bytes of exactly one damaged record at `position`.
///
/// An entry is never corrected, because a peer's copy replaces it after a check against its hash.
pub(super) fn correct_record(record: &[u8], seed: u64, position: u64) -> Option<(RecordKind, Vec<u8>)> {
    let mut body = record.get(HEADER_BYTES..).filter(|_| record.len() <= MAX_CORRECTED_BYTES)?.to_vec();
    let header = Header::parse(record, seed, position).or_else(|| Header::restore(record, seed, position))?;
    if header.kind == RecordKind::Entry || header.get_record_length() != record.len() {
        return None;
    }
    let syndrome = crc32fast::hash(&body) ^ header.body_checksum();
    if syndrome != 0 {
        let bit_index = find_flipped_bit(syndrome, 8 * body.len())?;
        body[bit_index / 8] ^= 1 << (bit_index % 8);
        if !header.matches_body_hash(&body) {
            return None;
        }
    }
    tracing::warn!(kind = ?header.kind, position, "corrected a damaged journal record from its checksums");
    Some((header.kind, body))
}

/// Returns the header that `bytes` starts with, if at most one of its bits has flipped.
pub(super) fn correct_header(bytes: &[u8], seed: u64, position: u64) -> Option<Header> {
    let stored = u128::from_le_bytes(*bytes.first_chunk()?);
    let mut candidates = std::iter::once(stored).chain((0..u128::BITS).map(|bit_index| stored ^ (1 << bit_index)));
    candidates.find_map(|header| Header::parse(&header.to_le_bytes(), seed, position))
}

/// A CRC is linear, so the change that a flipped bit causes depends only on the bit's distance from the end.
fn find_flipped_bit(syndrome: u32, bit_count: usize) -> Option<usize> {
    let syndromes = std::iter::successors(Some(POLYNOMIAL), |value| Some((value >> 1) ^ ((value & 1) * POLYNOMIAL)));
    (0..bit_count).rev().zip(syndromes).find(|(_, value)| *value == syndrome).map(|(bit_index, _)| bit_index)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn damage_with_the_syndrome_of_one_bit_is_not_corrected() {
        let body: Vec<u8> = (0..40).collect();
        let record = [&Header::new(RecordKind::Update, &body).to_bytes(7, 99), &body[..]].concat();
        for offset in HEADER_BYTES..record.len() - 5 {
            let mut damaged = record.clone();
            // The generator polynomial without its lowest term.
            let mask = (u64::from(POLYNOMIAL) << 1).to_le_bytes();
            damaged[offset..].iter_mut().zip(mask).for_each(|(byte, mask)| *byte ^= mask);
            let syndrome = crc32fast::hash(&damaged[HEADER_BYTES..]) ^ crc32fast::hash(&body);
            assert!(find_flipped_bit(syndrome, 8 * body.len()).is_some());
            assert_eq!(correct_record(&damaged, 7, 99), None, "offset {offset}");
        }
    }

    fn encode_version_2_update(body: &[u8]) -> Vec<u8> {
        let fields = [(4 << 28 | body.len() as u32).to_le_bytes(), crc32fast::hash(body).to_le_bytes()].concat();
        [&fields[..], &xxhash_rust::xxh3::xxh3_64_with_seed(&fields, 7 + 99).to_le_bytes(), body].concat()
    }

    /// An expected failure. See `journal/bugs/known-miscorrected-record-stops-provider.md`.
    #[test]
    #[should_panic(expected = "the correction has a wrong body")]
    fn damage_to_a_version_2_record_with_the_syndrome_of_one_bit_is_not_corrected() {
        let body: Vec<u8> = (0..40).collect();
        let (mut damaged, mask) = (encode_version_2_update(&body), (u64::from(POLYNOMIAL) << 1).to_le_bytes());
        damaged[HEADER_BYTES..].iter_mut().zip(mask).for_each(|(byte, mask)| *byte ^= mask);
        let corrected = correct_record(&damaged, 7, 99);
        assert!(corrected.is_none_or(|record| record.1 == body), "the correction has a wrong body");
    }

    #[test]
    fn every_flipped_bit_of_a_version_2_record_is_corrected() {
        let body: Vec<u8> = (0..40).collect();
        for index in 0..8 * (HEADER_BYTES + body.len()) {
            let mut damaged = encode_version_2_update(&body);
            damaged[index / 8] ^= 1 << (index % 8);
            assert_eq!(correct_record(&damaged, 7, 99), Some((RecordKind::Update, body.clone())), "bit {index}");
        }
    }

    #[test]
    fn every_flipped_bit_is_corrected_and_no_pair_gives_another_body() {
        let body: Vec<u8> = (0..40).collect();
        let record = [&Header::new(RecordKind::Metadata, &body).to_bytes(7, 99), &body[..]].concat();
        let correct_after = |bit_indexes: &[usize]| {
            let mut damaged = record.clone();
            bit_indexes.iter().for_each(|index| damaged[index / 8] ^= 1 << (index % 8));
            correct_record(&damaged, 7, 99)
        };
        let expected = (RecordKind::Metadata, body);
        for first in 0..8 * record.len() {
            assert_eq!(correct_after(&[first]).as_ref(), Some(&expected), "bit {first}");
            assert!((0..first).all(|second| correct_after(&[first, second]).is_none_or(|actual| actual == expected)));
        }
    }
}
