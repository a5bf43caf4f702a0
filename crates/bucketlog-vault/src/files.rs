//! Files and directory trees in a bucket. `crates/bucketlog-files/README.md` introduces them.
//!
//! Every platform has the files, documents and history of `bucketlog-files`. On Linux, [`Vault`] also transfers local
//! directories, which is `bucketlog-sync`.

pub use bucketlog_files::*;
#[cfg(all(target_os = "linux", feature = "fuzzing"))]
pub use bucketlog_sync::decode_sync_state;
#[cfg(target_os = "linux")]
pub use bucketlog_sync::{
    GetReport, LocalCopy, Namespace, NamespaceSyncSession, PutReport, SkipReason, Skipped, SyncReport, SyncSession,
    Transfer, Vault,
};
#[cfg(feature = "fuzzing")]
pub use bucketlog_vault_core::fuzzing;
