//! Bucketlog's async SDK. It appends, reads and proves blobs, and verifies every answer of a provider.
//!
//! The SDK handles ciphertext only: encrypt a blob before appending it. One [`Client`] holds the connections and
//! caches of a process, and a [`Bucket`] is a cheap handle to one log.
//!
//! ```no_run
//! use std::sync::Arc;
//!
//! use bucketlog_client::{Client, ClientConfig, DiskStore, Error};
//! use bucketlog_proof::{Genesis, SigningKey};
//! use futures::TryStreamExt;
//!
//! async fn save_and_read(genesis: Genesis, owner: SigningKey, ciphertext: Vec<u8>) -> Result<(), Error> {
//!     let client = Client::new(genesis, ClientConfig::default(), Arc::new(DiskStore::open("profile/state")?))?;
//!     let bucket = client.create_bucket(&owner, 0, None).await?;
//!
//!     let saved = bucket.append(ciphertext.clone()).await?;
//!     assert_eq!(bucket.read(saved.sequence).await?.blob, ciphertext);
//!     println!("{}", bucket.prove(saved.sequence).await?.to_json());
//!
//!     let mut entries = bucket.subscribe(saved.sequence + 1);
//!     while let Some(entry) = entries.try_next().await? {
//!         println!("entry {} has {} bytes", entry.sequence, entry.blob.len());
//!     }
//!     Ok(())
//! }
//! ```
//!
#![cfg_attr(doc, doc = include_str!("../README.md"))]
#![warn(missing_docs)]
#![cfg_attr(target_family = "wasm", allow(dead_code, reason = "only archives, which are files, use some functions"))]

mod append;
#[cfg(not(target_family = "wasm"))]
mod archive;
mod audit;
mod bucket;
mod checkpoints;
mod client;
mod clock;
mod config;
mod delete;
mod devices;
mod directory;
mod disputes;
mod driver;
mod epoch;
mod error;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod host;
mod import_detection;
mod lineage;
mod market;
mod members;
mod migration;
mod open;
mod operations;
mod optional_requests;
mod policy;
mod progress;
mod read;
mod replacement;
mod shares;
mod state;
mod successor;
mod transaction;
mod writer_keys;

pub use append::{AppendObserver, PendingAppend};
#[cfg(not(target_family = "wasm"))]
pub use archive::{Archive, ExportOptions, Exported, ImportOptions, ImportPlan, ImportSource, Imported};
pub use audit::{AuditOutcome, AuditReport, AuditScope, ProviderAudit};
pub use bucket::{Bucket, generate_write_id};
pub use bucketlog_client_core::{Failure, KnownCheckpoint, LogEntry, Peaks, ProviderFailures, Saved, VerifiedHead};
pub use bucketlog_protocol::api::Refusal;
#[cfg(target_family = "wasm")]
pub use bucketlog_rpc::WebSocketConnector;
pub use bucketlog_rpc::ledger::LedgerDirectory;
pub use bucketlog_rpc::{Connector, DeviceConnector, Stream};
#[cfg(not(target_family = "wasm"))]
pub use bucketlog_state::DiskStore;
#[cfg(target_family = "wasm")]
pub use bucketlog_state::IndexedDbStore;
pub use bucketlog_state::{MemoryStore, Source, StateError, StateStore};
pub use client::{Client, ClientStatistics};
pub use config::ClientConfig;
pub use directory::ProviderInfo;
pub use disputes::ReceiptOutcome;
pub use error::{
    DestinationConflict, Error, ErrorKind, ImportConflict, InputError, MigrationStall, StoreError, UnavailableCause,
    VerificationCause,
};
pub use import_detection::is_import_of_granted_entry;
pub use market::*;
pub use migration::Migrated;
pub use policy::POLICY_LEASE;
pub use progress::CopyProgress;
pub use read::{DamagedEntry, EntryStream};
pub use replacement::Switched;
pub use state::KeptReceipt;
