//! The metadata that devices append to the log.

use std::ops::Range;
use std::time::{SystemTime, UNIX_EPOCH};

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::encoding::hash_tagged;
use bucketlog_proof::{
    BucketId, Digest, DirectVerifier, PublicKey, Signature, SignatureVerifier, SignedDigest, SigningKey,
};

use crate::VaultPath;
use crate::catalog::{AttachmentChange, ChunkLocation};
use crate::envelope::{Link, MAX_KEY_ENTRIES, SnapshotPointer};

/// The [`ChunkLocation::pack`] of the inline chunk of the same record, whose sequence number is not known yet.
pub const OWN_RECORD: u64 = u64::MAX;
/// The permission bits that are stored. Set-user-ID, set-group-ID and sticky bits are not.
pub const MODE_MASK: u32 = 0o777;

/// A time as the file system stores it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Timestamp {
    /// Seconds since the Unix epoch.
    pub seconds: i64,
    /// The fraction of the second.
    pub nanoseconds: u32,
}

impl Timestamp {
    /// Reads the system clock.
    pub fn now() -> Self {
        Self::from_system_time(UNIX_EPOCH + web_time::UNIX_EPOCH.elapsed().unwrap_or_default())
    }

    pub fn from_system_time(time: SystemTime) -> Self {
        let duration = time.duration_since(UNIX_EPOCH).unwrap_or_default();
        Self { seconds: duration.as_secs() as i64, nanoseconds: duration.subsec_nanos() }
    }
}

/// A file, directory or symbolic link.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Node {
    /// The type and the contents.
    pub content: Content,
    /// The permission bits.
    pub mode: u32,
    /// The modification time.
    pub modified: Timestamp,
}

/// The type and contents of a [`Node`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Content {
    /// A regular file.
    File {
        /// The length in bytes.
        size: u64,
        /// The BLAKE3 hash of each chunk, in order.
        chunks: Vec<Digest>,
    },
    /// A directory. Its children are the paths below it.
    Directory,
    /// A symbolic link, which is never followed.
    Symlink {
        /// The link's text.
        target: Vec<u8>,
    },
}

impl Node {
    /// Returns true for a directory.
    pub fn is_directory(&self) -> bool {
        self.content == Content::Directory
    }

    /// Returns the length of a regular file, and 0 for other types.
    pub fn size(&self) -> u64 {
        if let Content::File { size, .. } = self.content { size } else { 0 }
    }

    pub fn chunks(&self) -> &[Digest] {
        if let Content::File { chunks, .. } = &self.content { chunks } else { &[] }
    }
}

/// One of the consecutive states of a file in one editor. A later one replaces an earlier one without a conflict.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct EditId {
    /// A random ID of the editing session.
    pub editor: u64,
    /// The number of earlier edits in that session.
    pub index: u64,
}

impl EditId {
    /// The `index` of a write whose local file may be another one than that of its base. No editor reaches it.
    const SUBSTITUTION_INDEX: u64 = u64::MAX;

    /// Returns the ID of a write that may have given the path of its base to another file. `editor` must be used only once.
    pub fn for_substitution(editor: u64) -> Self {
        Self { editor, index: Self::SUBSTITUTION_INDEX }
    }

    pub fn is_substitution(self) -> bool {
        self.index == Self::SUBSTITUTION_INDEX
    }

    /// Returns the ID under which replay knows this edit of `signer`, so that no other key can claim it.
    pub fn bind_signer(self, signer: &PublicKey) -> Self {
        let hash = hash_tagged("bucketlog/editor/3", &(signer, self.editor));
        Self { editor: u64::from_le_bytes(*hash.0.first_chunk().expect("a hash has 32 bytes")), ..self }
    }
}

/// Makes a record apply at most once, with all its writes, and not after a later commit of its editor.
///
/// It is stored as an [`Operation::CloseEntries`] of empty ranges.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CommitId {
    pub edit: EditId,
    /// The writer has seen that no entry below this one applies the edit.
    pub log_size: u64,
}

impl CommitId {
    pub fn to_operation(self) -> Operation {
        Operation::encode_extension([self.edit.editor, self.edit.index, self.log_size])
    }

    fn from_operation(operation: &Operation) -> Option<Self> {
        let [editor, index, log_size] = operation.decode_extension()?;
        Some(Self { edit: EditId { editor, index }, log_size })
    }
}

/// Operations that apply in order.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Record {
    /// The writing profile's random, non-zero ID, for display only.
    pub device: u64,
    /// The writer's clock, for display only.
    pub time: Timestamp,
    pub operations: Vec<Operation>,
}

/// A `base` is the version of the path that the writer's change starts from.
/// *Privileged* operations have no effect unless the record's author may delete.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Operation {
    /// Locates chunks, which lie consecutively in the pack at `sequence`. Replacing earlier locations is privileged.
    IndexPack { sequence: u64, chunks: Vec<(Digest, u32)> },
    /// Version 1 only: a [`Self::Write`] whose chunks are all indexed. Otherwise its record changes no path.
    WriteVersion1 { path: VaultPath, base: Option<u64>, node: Node },
    /// Removes the path if its current version is `base` and it has no children.
    Remove { path: VaultPath, base: u64 },
    /// Removes each path of the tree whose current version precedes `log_size`.
    RemoveTree { path: VaultPath, log_size: u64 },
    /// Privileged: releases the tree's old versions that precede `log_size`, except each path's newest ones.
    DiscardVersions { path: VaultPath, log_size: u64, keep_count: u32 },
    /// Version 1 only: closes the pack, unless a version uses it at this point of the log.
    RetirePack { sequence: u64 },
    /// Marks an entry as padding, which is deleted when the bucket is full.
    AddReserve { sequence: u64 },
    /// Adds a version with the same contents, if the current version is `base`.
    SetAttributes { path: VaultPath, base: u64, mode: u32, modified: Timestamp },
    /// Adds a version, unless one of its chunks' `locations` is closed. A different current version is kept as a
    /// conflict copy, unless it is `base` or an earlier edit of the same editor.
    Write { path: VaultPath, base: Option<u64>, node: Node, locations: Vec<ChunkLocation>, edit: Option<EditId> },
    /// Makes the record itself a pack of this one chunk. It follows the operations whose outcomes the writer needs.
    InlineChunk(Vec<u8>),
    /// Privileged: later writes and snapshots that name these entries have no effect, so unused ones may be deleted.
    CloseEntries { ranges: Vec<Range<u64>> },
    /// Announces a snapshot. It must be the first operation.
    Snapshot(Box<Snapshot>),
    /// Names the author, whom an import does not preserve. It must be the last operation.
    Sign { signer: PublicKey, signature: Signature },
    /// Privileged: releases the old version `number` of `path`.
    DiscardVersion { path: VaultPath, number: u64 },
    /// Continues the history of `source` at `destination`, if this record has removed the former and written its
    /// contents to the latter. A deletion of `destination` follows it only if it is privileged.
    Rename { source: VaultPath, destination: VaultPath },
    /// Privileged: adds, attaches or removes a shared folder.
    ChangeAttachment(AttachmentChange),
}

/// The catalog after the entries below `log_size`.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Snapshot {
    pub log_size: u64,
    /// The policy entry and the key entries that are in force.
    pub key_entries: Vec<u64>,
    /// The rows of the current files, and their uncompressed length.
    pub pages: Vec<PageReference>,
    pub byte_count: u64,
    /// The latest compaction below `log_size`. A compaction has no effect if another one has followed that.
    pub previous_compaction: Option<SnapshotPointer>,
    /// The latest [`OutlinePage`]s since the last compaction, oldest first.
    pub outline_pages: Vec<u64>,
    /// With it, the snapshot is privileged.
    pub compaction: Option<Compaction>,
}

/// The inline records between two snapshots, so that loading the history downloads no contents.
///
/// It is redundant, so `gc` deletes it first. That frees more quota than the summaries of those versions need.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct OutlinePage {
    /// The [`Snapshot::outline_pages`] of the previous snapshot.
    pub earlier_pages: Vec<u64>,
    /// Lists the metadata entries since the previous snapshot, so that a reader requests those of all pages at once.
    pub link: Link,
    pub outlines: Vec<RecordOutline>,
}

/// A record without the bytes of its inline chunk.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct RecordOutline {
    pub sequence: u64,
    /// The hash and length of the chunk.
    pub chunk: (Digest, u32),
    /// The encoding of the rest of the [`Record`]. Nesting the type would let a writer overflow a decoder's stack.
    pub record: Vec<u8>,
}

/// What a snapshot needs in order to replace the earlier records.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Compaction {
    pub history_pages: Vec<PageReference>,
    /// The records that it closes, with their parts.
    pub obsolete_records: Vec<Range<u64>>,
    /// The entries that earlier snapshots call their pages, which it also closes.
    pub obsolete_pages: Vec<Range<u64>>,
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct PageReference {
    pub sequence: u64,
    /// The hash of the uncompressed page.
    pub hash: Digest,
}

impl Record {
    /// Adds a signature if an operation needs one.
    pub fn sign_if_privileged(&mut self, key: &SigningKey) {
        use Operation::{CloseEntries, DiscardVersion, DiscardVersions, IndexPack, Rename, Snapshot};
        let is_privileged = |operation: &Operation| match operation {
            Snapshot(snapshot) => snapshot.compaction.is_some(),
            Operation::ChangeAttachment(_) => true,
            operation => matches!(
                operation,
                IndexPack { .. } | DiscardVersion { .. } | DiscardVersions { .. } | CloseEntries { .. } | Rename { .. }
            ),
        };
        if self.operations.iter().any(is_privileged) {
            let signature = key.sign_digest(&self.hash_operations(&self.operations));
            self.operations.push(Operation::Sign { signer: key.public_key(), signature });
        }
    }

    /// Removes the inline chunks, and returns the hash and length of the first, which is the only one with an effect.
    pub fn take_inline_chunk(&mut self) -> Option<(Digest, u32)> {
        let chunk = self.operations.iter().find_map(|operation| match operation {
            Operation::InlineChunk(chunk) => Some((hash_chunk(chunk), chunk.len() as u32)),
            _ => None,
        });
        self.operations.retain(|operation| !matches!(operation, Operation::InlineChunk(_)));
        chunk
    }

    pub fn find_commit_id(&self) -> Option<CommitId> {
        self.operations.iter().find_map(CommitId::from_operation)
    }

    /// Replaces the signature by binding the commit ID to `signer`, the result of [`Self::verify_signer`]. Without a
    /// signer, it removes the commit ID.
    pub fn bind_signer(&mut self, signer: Option<PublicKey>) {
        let Some(commit) = self.find_commit_id() else { return };
        self.operations
            .retain(|item| !matches!(item, Operation::Sign { .. }) && CommitId::from_operation(item).is_none());
        let bind_commit = |signer| CommitId { edit: commit.edit.bind_signer(&signer), ..commit }.to_operation();
        self.operations.extend(signer.map(bind_commit));
    }

    /// Returns the author, if the record has a valid signature.
    pub fn verify_signer(&self) -> Option<PublicKey> {
        let (&Operation::Sign { signer, signature }, operations) = self.operations.split_last()? else { return None };
        let signed = SignedDigest { signer, digest: self.hash_operations(operations), signature };
        DirectVerifier.verify_signature(&signed).is_ok().then_some(signer)
    }

    fn hash_operations(&self, operations: &[Operation]) -> Digest {
        hash_tagged("bucketlog/file-record/2", &(self.device, self.time, operations))
    }
}

impl Operation {
    /// Returns the operation that follows a [`Self::Snapshot`] whose pages have the [`crate::catalog::EditTable`].
    pub fn create_edit_table_marker() -> Self {
        Self::encode_extension([0])
    }

    pub fn is_edit_table_marker(&self) -> bool {
        self.decode_extension() == Some([0])
    }

    /// Returns the privileged operation after which the version numbers of the attached share `id` follow its record.
    pub fn create_renumbering(id: BucketId) -> Self {
        Self::encode_extension(encode_bucket_id(id))
    }

    pub fn decode_renumbering(&self) -> Option<BucketId> {
        self.decode_extension().map(decode_bucket_id)
    }

    fn encode_extension<const COUNT: usize>(words: [u64; COUNT]) -> Self {
        Self::CloseEntries { ranges: words.map(|end| Range { start: u64::MAX, end }).into() }
    }

    fn decode_extension<const COUNT: usize>(&self) -> Option<[u64; COUNT]> {
        let Self::CloseEntries { ranges } = self else { return None };
        let ranges = <&[Range<u64>; COUNT]>::try_from(&ranges[..]).ok()?;
        ranges.iter().all(|range| range.start == u64::MAX).then(|| ranges.each_ref().map(|range| range.end))
    }

    /// Returns true unless a compaction after the operation would store the same versions and locations as before.
    pub fn changes_catalog(&self) -> bool {
        !matches!(self, Self::AddReserve { .. } | Self::CloseEntries { .. } | Self::Snapshot(_) | Self::Sign { .. })
    }
}

impl Snapshot {
    /// Lists the pages in the order of their rows.
    pub fn list_pages(&self, includes_history: bool) -> impl Iterator<Item = &PageReference> {
        let compaction = self.compaction.iter().filter(move |_| includes_history);
        compaction.flat_map(|compaction| &compaction.history_pages).chain(&self.pages)
    }

    /// Returns true if the record `sequence` may announce the snapshot.
    pub fn is_valid_at(&self, sequence: u64) -> bool {
        self.to_pointer(sequence).is_valid_before(sequence + 1)
            && self.outline_pages.iter().all(|page| *page < sequence)
            && self.list_pages(true).all(|page| page.sequence < sequence)
    }

    pub fn to_pointer(&self, record: u64) -> SnapshotPointer {
        let Self { log_size, byte_count, .. } = *self;
        let first_page = self.pages.first().map(|page| page.sequence);
        SnapshotPointer { log_size, record, first_page, key_entries: self.key_entries.clone(), byte_count }
    }
}

impl SnapshotPointer {
    /// Returns true if the pointer is well-formed, and names only entries below `end`.
    pub fn is_valid_before(&self, end: u64) -> bool {
        (self.log_size..end).contains(&self.record)
            && self.first_page.is_none_or(|page| page < self.record)
            && self.key_entries.len() <= MAX_KEY_ENTRIES
            && self.key_entries.iter().all(|sequence| *sequence < self.log_size)
    }
}

pub(crate) fn encode_bucket_id(id: BucketId) -> [u64; 4] {
    std::array::from_fn(|index| u64::from_le_bytes(id.0.as_chunks().0[index]))
}

pub(crate) fn decode_bucket_id(words: [u64; 4]) -> BucketId {
    BucketId(std::array::from_fn(|index| words[index / 8].to_le_bytes()[index % 8]))
}

pub fn hash_chunk(chunk: &[u8]) -> Digest {
    Digest(blake3::hash(chunk).into())
}

/// Lists the non-empty parts of `ranges` that lie below `end`.
pub fn clip_ranges(ranges: &[Range<u64>], end: u64) -> impl Iterator<Item = Range<u64>> {
    ranges.iter().map(move |range| range.start..range.end.min(end)).filter(|range| !range.is_empty())
}
