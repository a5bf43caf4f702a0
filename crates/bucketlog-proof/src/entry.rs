//! Log entries, their writers' signatures and their leaves.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::encoding::{hash_encoded_leaf, hash_tagged};
use crate::error::{check_field, check_limit};
use crate::limits::{MAX_BLOB_BYTES, MAX_ENTRIES_PER_SIGNATURE};
use crate::mmr::hash_leaf;
use crate::{
    BucketId, Canonical, Digest, InclusionPath, MerkleTree, NetworkId, PublicKey, Signature, SignedDigest, SigningKey,
    VerifyError, WriteId, encode,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EntryKind {
    /// The blob is ciphertext.
    Blob,
    /// The blob is an encoded [`crate::Policy`], which applies from the next entry. Only the owner writes it.
    Policy,
    /// The blob is an encoded [`crate::Deletion`], which releases the blobs of earlier entries.
    Delete,
    /// The blob is an encoded [`crate::Collapse`], which removes earlier dead entries. Only a primary writes it.
    Collapse,
}

impl EntryKind {
    /// Returns true if the entry changes which entries may follow, and so must be the last of its round.
    pub fn ends_round(self) -> bool {
        matches!(self, Self::Policy | Self::Collapse)
    }
}

/// Describes one write. It names no epoch, leader or position, so it can be retried at any primary.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EntryHeader {
    pub bucket: BucketId,
    pub kind: EntryKind,
    pub write_id: WriteId,
    pub writer: PublicKey,
    pub blob_length: u32,
    /// The BLAKE3 hash of the blob.
    pub blob_hash: Digest,
}

impl Canonical for EntryHeader {
    const DOMAIN: &'static str = "bucketlog/entry/1";
}

impl EntryHeader {
    /// Returns the entry's identity. A log contains each ID at most once.
    pub fn id(&self) -> Digest {
        self.digest()
    }

    /// Returns true if the write ID is from [`WriteId::mark_for_deletion`].
    pub fn precedes_deletion(&self) -> bool {
        self.write_id == self.write_id.mark_for_deletion(&self.blob_hash, self.write_id.0[15])
    }
}

impl WriteId {
    /// Returns an ID with the same time for a blob that a deletion needs first, which a nearly full disk still accepts.
    ///
    /// A function of `blob_hash`, and `last_byte`, replace the random bytes.
    pub fn mark_for_deletion(&self, blob_hash: &Digest, last_byte: u8) -> Self {
        let mark = hash_tagged("bucketlog/deletion-write/3", blob_hash).0;
        Self::from_time(self.get_time_us(), [mark[0], mark[1], mark[2], mark[3], last_byte])
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Entry {
    pub header: EntryHeader,
    /// Empty in a deleted entry.
    pub blob: Bytes,
}

impl Entry {
    pub fn new(
        bucket: BucketId,
        kind: EntryKind,
        write_id: WriteId,
        writer: PublicKey,
        blob: Bytes,
    ) -> Result<Self, VerifyError> {
        check_limit("blob length", blob.len(), MAX_BLOB_BYTES)?;
        let blob_hash = Digest(blake3::hash(&blob).into());
        Ok(Self {
            header: EntryHeader { bucket, kind, write_id, writer, blob_length: blob.len() as u32, blob_hash },
            blob,
        })
    }

    /// Rehashes the blob and checks it against the header.
    pub fn verify_blob(&self) -> Result<(), VerifyError> {
        check_limit("blob length", self.blob.len(), MAX_BLOB_BYTES)?;
        check_field("blob length", self.header.blob_length as usize, self.blob.len())?;
        check_field("blob hash", self.header.blob_hash, Digest(blake3::hash(&self.blob).into()))
    }
}

/// A writer's signature over the root of a list of entry IDs, and one entry's path in that list.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct WriterSignature {
    pub inclusion: InclusionPath,
    pub signature: Signature,
}

/// An entry on its way into the log. The log itself keeps the entry without the signature.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct SignedEntry {
    pub entry: Entry,
    pub signature: WriterSignature,
}

impl SignedEntry {
    /// Signs up to [`MAX_ENTRIES_PER_SIGNATURE`] `entries` with one signature.
    /// `key` must be the writer that each header names.
    pub fn sign_entries(entries: Vec<Entry>, key: &SigningKey, network: &NetworkId) -> Vec<Self> {
        let tree = build_entry_tree(entries.iter().map(|entry| entry.header.id()));
        let signature = key.sign_digest(&hash_entry_list(network, tree.size(), &tree.root()));
        let sign_entry = |(index, entry)| Self {
            entry,
            signature: WriterSignature { inclusion: tree.prove_inclusion(index), signature },
        };
        entries.into_iter().enumerate().map(sign_entry).collect()
    }

    /// Returns the signature check that authenticates the entry.
    pub fn to_signed_digest(&self, network: &NetworkId) -> Result<SignedDigest, VerifyError> {
        self.to_signed_digest_with_id(&self.entry.header.id(), network)
    }

    /// Like [`Self::to_signed_digest`], for a caller that has computed the entry's `id`.
    pub fn to_signed_digest_with_id(&self, id: &Digest, network: &NetworkId) -> Result<SignedDigest, VerifyError> {
        let WriterSignature { inclusion, signature } = &self.signature;
        check_limit("entries per signature", inclusion.size as usize, MAX_ENTRIES_PER_SIGNATURE)?;
        let root = inclusion.compute_root(hash_leaf(&id.0))?;
        let digest = hash_entry_list(network, inclusion.size, &root);
        Ok(SignedDigest { signer: self.entry.header.writer, digest, signature: *signature })
    }
}

/// Builds the tree whose leaves are `entry_ids`.
pub fn build_entry_tree(entry_ids: impl Iterator<Item = Digest>) -> MerkleTree {
    MerkleTree::new(entry_ids.map(|id| hash_leaf(&id.0)).collect())
}

fn hash_entry_list(network: &NetworkId, size: u32, root: &Digest) -> Digest {
    hash_tagged("bucketlog/entry-list/1", &(network, size, root))
}

/// Binds an entry to its position in a bucket's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Leaf {
    pub bucket: BucketId,
    pub sequence: u64,
    /// The total length of the blobs before this one.
    pub byte_offset: u64,
    pub entry_id: Digest,
}

impl Leaf {
    const VERSION: u8 = 1;

    pub fn to_bytes(&self) -> Vec<u8> {
        encode(&(Self::VERSION, self))
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self, VerifyError> {
        let (version, leaf): (u8, Self) = crate::decode(bytes)?;
        check_field("leaf version", Self::VERSION, version).map(|()| leaf)
    }

    pub fn hash(&self) -> Digest {
        hash_encoded_leaf(&(Self::VERSION, self))
    }
}
