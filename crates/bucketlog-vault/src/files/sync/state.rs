//! What a directory and the vault last agreed on. A change on either side is a difference from this state.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::{Digest, decode, encode};

use crate::atomic_file::{PRIVATE_MODE, replace_file};
use crate::files::error::{IoContext, Result};
use crate::files::frames::open_locked;
use crate::files::local::{Fingerprint, PathMapping};
use crate::files::packs::hash_chunk;
use crate::files::{Content, Node, Timestamp, VaultPath};

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct SyncedItem {
    /// The vault's version that the local item derives from, if any.
    pub version: Option<u64>,
    /// The [`hash_node`] of the local item.
    pub digest: Digest,
    /// A fingerprint with which the local item is known to have `digest`.
    pub fingerprint: Option<Fingerprint>,
}

/// The state of one pair of a local and a remote directory. It holds their lock.
pub(super) struct SyncState {
    pub items: BTreeMap<VaultPath, SyncedItem>,
    path: PathBuf,
    /// The local directory's inode number and creation time.
    directory_identity: (u64, Option<Timestamp>),
    stored_hash: Digest,
    _lock: File,
}

impl SyncState {
    /// Returns an empty state if it is missing or damaged, or describes another directory of the same name.
    /// With an empty state, a sync removes nothing. `mapping.local` must be canonical.
    pub fn load(state_directory: &Path, mapping: &PathMapping) -> Result<Self> {
        let name = hash_chunk(&encode(&(mapping.local.as_os_str().as_encoded_bytes(), &mapping.remote)));
        let path = state_directory.join(format!("sync-{name:.32}"));
        let lock_path = path.with_extension("lock");
        let lock = open_locked(&lock_path).with_path(&lock_path)?;
        let metadata = fs::metadata(&mapping.local).with_path(&mapping.local)?;
        let directory_identity = (metadata.ino(), metadata.created().ok().map(Timestamp::from_system_time));
        let bytes = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            result => result.with_path(&path)?,
        };
        let (hash, payload) = bytes.split_first_chunk().unwrap_or((&[0; 32], &[]));
        let stored_hash = hash_chunk(payload);
        let stored = decode::<((u64, Option<Timestamp>), _)>(payload).ok();
        let stored = stored.filter(|(identity, _)| stored_hash.0 == *hash && *identity == directory_identity);
        let items = stored.map(|(_, items)| items).unwrap_or_default();
        Ok(Self { items, path, directory_identity, stored_hash, _lock: lock })
    }

    pub fn save(&mut self) -> Result<()> {
        let payload = encode(&(self.directory_identity, &self.items));
        let hash = hash_chunk(&payload);
        if hash != self.stored_hash {
            replace_file(&self.path, &[&hash.0[..], &payload].concat(), PRIVATE_MODE).with_path(&self.path)?;
            self.stored_hash = hash;
        }
        Ok(())
    }
}

/// Hashes what a sync keeps equal. A directory's time changes with its children, so it is left out.
pub(super) fn hash_node(node: &Node) -> Digest {
    hash_chunk(&if matches!(node.content, Content::File { .. }) { encode(node) } else { encode(&node.content) })
}
