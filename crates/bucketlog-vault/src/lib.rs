//! The client's secrets: the recovery phrase, the keys derived from it, blob encryption and the profile directory.
//! [`files`] stores directory trees with them.
//!
//! Nothing in this crate is sent to a provider except ciphertext. `docs/encryption.md` specifies the formats.

mod cipher;
pub mod files;
mod invitation;
mod keys;
mod phrase;
mod profile;
mod sealed;

pub use bucketlog_fs as atomic_file;
pub use cipher::{BlobCipher, CipherError, ENVELOPE_OVERHEAD_BYTES, MAX_PLAINTEXT_BYTES};
pub use invitation::{Invitation, InvitationError};
pub use keys::{BucketAccess, DataKey, Keys};
pub use phrase::{PhraseError, RecoveryPhrase};
pub use profile::{Profile, ProfileError, UnconfirmedWrite};
