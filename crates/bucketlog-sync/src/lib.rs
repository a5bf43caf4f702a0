//! `put`, `get` and `sync` between a vault and local directories, on Linux. Applications use it through
//! `bucketlog_vault::files`, and `docs/reference/files.md` describes the behavior.
//!
#![cfg_attr(doc, doc = include_str!("../README.md"))]
#![warn(missing_docs)]

mod frames;
mod local;
mod namespace;
mod removal_hooks;
mod tree;
mod vault;

pub use local::{SkipReason, Skipped};
pub use namespace::{Namespace, NamespaceSyncSession};
#[cfg(feature = "fuzzing")]
pub use tree::decode_sync_state;
pub use tree::{GetReport, LocalCopy, PutReport, SyncReport, SyncSession, Transfer};
pub use vault::Vault;
