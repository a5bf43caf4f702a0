//! The storage of a device: the client's checkpoints and receipts, and the vault's queued edits and cache.
//!
//! [`StateStore`] is the only way in which the client and the vault reach local storage. [`MemoryStore`] implements it
//! on every target, `DiskStore` natively, and `IndexedDbStore` in browsers.
#![warn(missing_docs)]

#[cfg(feature = "testing")]
pub mod conformance;
#[cfg(not(target_family = "wasm"))]
mod disk;
mod error;
#[cfg(feature = "testing")]
pub mod faults;
#[cfg(target_family = "wasm")]
mod indexed_db;
mod memory;
mod store;

pub use async_trait::async_trait;
#[cfg(not(target_family = "wasm"))]
pub use disk::DiskStore;
pub use error::{Source, StateError};
#[cfg(target_family = "wasm")]
pub use indexed_db::IndexedDbStore;
pub use memory::MemoryStore;
pub use store::{
    CacheItem, Condition, Durability, MAX_KEY_BYTES, MAX_VALUE_BYTES, ReadResult, StateStore, Transaction, check_key,
    check_prefix, check_write,
};
