//! Encrypted files in a bucket, on every platform. Applications use it through `bucketlog_vault::files`.
//! `docs/reference/files.md` describes the behavior, and `crates/bucketlog-vault-core/src/catalog/README.md` the bytes.
//!
//! Contents are stored in *packs* of chunks, and everything else in *records*. Every device replays the records in log
//! order and so computes the same catalog, with the same conflicts. No clock affects the result.
//!
#![cfg_attr(doc, doc = include_str!("../README.md"))]
#![warn(missing_docs)]

#[cfg(not(target_family = "wasm"))]
mod archive_log;
mod authority;
mod blobs;
mod cache;
mod commit;
mod contents;
pub mod devices;
mod discovery;
mod document;
mod error;
mod garbage;
#[cfg(not(target_family = "wasm"))]
mod import;
#[doc(hidden)]
pub mod internal;
mod log;
mod losses;
mod namespace;
mod options;
mod pack_cipher;
mod packs;
pub mod pairing;
mod queue;
mod refresh;
mod request;
mod reserve;
mod snapshots;
mod source;
mod streams;
mod trees;
mod vault;
mod window;
mod writer;

pub use blobs::EncryptedBlob;
use bucketlog_vault_core::{
    BlobCipher, BucketAccess, CipherError, ENVELOPE_OVERHEAD_BYTES, Keys, MAX_PLAINTEXT_BYTES, VaultError, catalog,
    envelope, keyring, path, record, replica,
};
pub use catalog::{Attachment, Conflict, ContentId, Item, NodeSummary, Share, Version, VersionState, VersionSummary};
#[doc(hidden)]
pub use catalog::{Location, Presence};
pub use contents::{FileVersion, WriteReport};
#[doc(hidden)]
pub use document::Prefetcher;
pub use document::{Document, FlushedEdit, SaveState};
pub use envelope::is_file_entry;
pub use error::FileError;
pub use garbage::{GarbageOptions, GarbageReport};
#[cfg(not(target_family = "wasm"))]
pub use import::import_files;
pub use log::{EntryLog, LogHead};
pub use namespace::{Member, Mount, Namespace, OwnShare, Partial, ShareRevocation, ShareStatus, derive_bucket_access};
pub use options::VaultOptions;
pub use path::VaultPath;
pub use queue::LateWrite;
pub use record::{Content, EditId, Node, Timestamp};
pub use replica::{Author, StoredEntry};
pub use streams::FileStream;
pub use trees::{MoveConditions, MoveReport};
pub use vault::{Progress, Vault};
