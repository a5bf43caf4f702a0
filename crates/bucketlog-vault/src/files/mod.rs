//! Files and directory trees in a bucket. `docs/files.md` describes the behavior, and `docs/file-format.md` the bytes.
//!
//! Contents are stored in *packs* of chunks, and everything else in *records*. Every device replays the records in log
//! order and so computes the same catalog, with the same conflicts. No clock affects the result.
#![warn(missing_docs)]

mod authority;
mod blobs;
mod cache;
mod commit;
mod contents;
mod discovery;
mod document;
mod error;
mod frames;
mod garbage;
mod import;
mod local;
mod log;
mod losses;
mod options;
mod packs;
mod queue;
mod refresh;
mod removal_hooks;
mod request;
mod reserve;
mod snapshots;
mod source;
mod tree;
mod vault;
mod window;
mod writer;

pub use blobs::EncryptedBlob;
#[cfg(feature = "fuzzing")]
pub use bucketlog_vault_core::fuzzing;
use bucketlog_vault_core::{catalog, envelope, keyring, path, record, replica};
pub use catalog::{Conflict, ContentId, Item, NodeSummary, Version, VersionState, VersionSummary};
pub use contents::{FileVersion, WriteReport};
pub use document::{Document, FlushedEdit};
pub use envelope::is_file_entry;
pub use error::FileError;
pub use garbage::{GarbageOptions, GarbageReport};
pub use import::import_files;
pub use local::{SkipReason, Skipped};
pub use log::{EntryLog, LogHead};
pub use options::VaultOptions;
pub use path::VaultPath;
pub use record::{Content, EditId, Node, Timestamp};
pub use replica::{Author, StoredEntry};
#[cfg(feature = "fuzzing")]
pub use tree::decode_sync_state;
pub use tree::{GetReport, LocalCopy, PutReport, SyncReport, SyncSession, Transfer};
pub use vault::{Progress, Vault};
