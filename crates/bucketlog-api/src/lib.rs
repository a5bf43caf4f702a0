//! The SDK for a notes app, as the one layer below all language bindings.
//!
//! Arguments and results are strings, bytes, integers and records of them, and there is one error type. Every object is
//! `Send` and `Sync`, every method takes `&self`, and every future is `Send` and may be dropped. A binding therefore
//! only converts values. Natively, the methods need a tokio runtime.
//!
#![cfg_attr(doc, doc = include_str!("../README.md"))]
#![warn(missing_docs)]

mod access;
mod account;
mod devices;
mod document;
mod error;
mod network;
mod providers;
mod session;
mod shares;
mod streams;
mod synchronizer;
mod types;
mod watcher;

pub use bucketlog_client::ClientConfig;
#[cfg(not(target_family = "wasm"))]
pub use bucketlog_client::DiskStore;
#[cfg(target_family = "wasm")]
pub use bucketlog_client::{IndexedDbStore, WebSocketConnector};
pub use bucketlog_state::{MemoryStore, StateStore};
pub use devices::{Pairing, create_recovery_key, decrypt_recovery_key};
pub use document::Document;
pub use error::{Error, ErrorKind, Result};
pub use network::{Network, derive_public_key, generate_phrase};
pub use session::Session;
pub use streams::{ByteReader, FileWriter, OpenFile};
pub use types::*;
pub use watcher::DocumentWatcher;
