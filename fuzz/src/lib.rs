//! Valid values for the fuzz targets to edit. Random bytes alone would never pass a signature or a checksum.

pub mod replicas;

use std::sync::LazyLock;

use arbitrary::Arbitrary;
use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::{
    BatchPosition, BucketId, BucketRecord, Entry, EntryKind, NetworkId, Policy, Primaries, SignedEntry, SigningKey,
    Statement, StatementSignature, WriteId, decode, encode,
};

pub const NETWORK: NetworkId = NetworkId([1; 32]);
pub const POSITION: BatchPosition = BatchPosition { incarnation: 1, boot_id: 1, journal_sequence: 1 };

pub static OWNER: LazyLock<SigningKey> = LazyLock::new(|| SigningKey::from_seed(&[9; 32]));
pub static PROVIDERS: LazyLock<[SigningKey; 3]> =
    LazyLock::new(|| [0, 1, 2].map(|seed| SigningKey::from_seed(&[seed; 32])));
pub static RECORD: LazyLock<BucketRecord> = LazyLock::new(|| BucketRecord {
    bucket: BucketId::derive(&OWNER.public_key(), 0),
    owner: OWNER.public_key(),
    epoch: 0,
    primaries: Primaries(PROVIDERS.each_ref().map(SigningKey::public_key)),
});

/// Replaces bytes at `offset`, modulo the input's length.
#[derive(Arbitrary, Debug)]
pub struct Edit {
    offset: u16,
    operation: EditOperation,
}

#[derive(Arbitrary, Debug)]
enum EditOperation {
    Add(u8),
    Fill { byte: u8, length: u8 },
    Splice { removed_count: u8, inserted: Vec<u8> },
}

pub fn apply_edits(bytes: &mut Vec<u8>, edits: &[Edit]) {
    for Edit { offset, operation } in edits {
        let Some(start) = usize::from(*offset).checked_rem(bytes.len()) else { return };
        let get_range = |length: &u8| start..bytes.len().min(start + usize::from(*length));
        match operation {
            EditOperation::Add(addend) => bytes[start] = bytes[start].wrapping_add(*addend),
            EditOperation::Fill { byte, length } => {
                let range = get_range(length);
                bytes[range].fill(*byte);
            }
            EditOperation::Splice { removed_count, inserted } => {
                bytes.splice(get_range(removed_count), inserted.iter().copied());
            }
        }
    }
}

/// Edits the encoding of `value`. Returns `None` if the result does not decode.
pub fn edit_value<T: BorshSerialize + BorshDeserialize>(value: &T, edits: &[Edit]) -> Option<T> {
    let mut bytes = encode(value);
    apply_edits(&mut bytes, edits);
    decode_canonical(&bytes)
}

/// Decodes `bytes`, and asserts that the value has no other encoding.
pub fn decode_canonical<T: BorshSerialize + BorshDeserialize>(bytes: &[u8]) -> Option<T> {
    decode(bytes).ok().inspect(|value| assert_eq!(encode(value), bytes))
}

pub fn sign_statement(statement: Statement, key: &SigningKey, position: BatchPosition) -> StatementSignature {
    StatementSignature::sign_statements([statement].iter(), key, &NETWORK, position).remove(0)
}

/// Returns one of 256 different entries of the owner. Every eighth is a policy.
pub fn sign_entry(id: u8) -> SignedEntry {
    let (kind, blob) = match id % 8 {
        7 => (EntryKind::Policy, encode(&Policy::default())),
        length => (EntryKind::Blob, vec![id; length.into()]),
    };
    let entry = Entry::new(RECORD.bucket, kind, WriteId([id; 16]), RECORD.owner, blob.into()).unwrap();
    SignedEntry::sign_entries(vec![entry], &OWNER, &NETWORK).remove(0)
}
