//! The client's secrets: the recovery phrase, the keys derived from it, blob encryption and the profile directory.
//! [`files`] stores directory trees with them.
//!
//! Nothing in this crate is sent to a provider except ciphertext. `docs/encryption.md` specifies the formats.

pub mod files;
mod profile;

pub use bucketlog_fs as atomic_file;
pub use bucketlog_vault_core::{
    BlobCipher, BucketAccess, CipherError, DataKey, ENVELOPE_OVERHEAD_BYTES, Invitation, InvitationError, Keys,
    MAX_PLAINTEXT_BYTES, PhraseError, RecoveryPhrase, VaultError,
};
pub use profile::{LockedWrite, Profile, ProfileError, UnconfirmedWrite};
