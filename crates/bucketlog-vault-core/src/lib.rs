//! The logic of a vault: the recovery phrase, the keys derived from it, encryption, and the replay of file records.
//!
//! It performs no I/O and builds for `wasm32-unknown-unknown`. `bucketlog-vault` adds the network and the disk.
//!
#![cfg_attr(doc, doc = include_str!("../README.md"))]

mod aead;
pub mod catalog;
mod cipher;
mod derivation;
pub mod device;
pub mod envelope;
mod error;
#[cfg(any(test, feature = "fuzzing"))]
pub mod fuzzing;
mod invitation;
pub mod keyring;
mod keys;
pub mod pairing;
pub mod path;
mod phrase;
pub mod record;
mod recovery_key;
pub mod replica;
mod sealed;

pub use catalog::Item;
pub use cipher::{BlobCipher, BlobKey, CipherError, ENVELOPE_OVERHEAD_BYTES, MAX_PLAINTEXT_BYTES};
pub use device::{DeviceCredential, DeviceError, DeviceName};
pub use error::VaultError;
pub use invitation::{Invitation, InvitationError};
pub use keys::{BucketAccess, DataKey, Keys};
pub use path::VaultPath;
pub use phrase::{PhraseError, RecoveryPhrase};
pub use record::{Content, EditId, Node, Timestamp};
pub use recovery_key::{RecoveryKey, RecoveryKeyError};
