//! The client's secrets: the recovery phrase, the keys derived from it, blob encryption and the profile directory.
//! [`files`] stores directory trees with them.
//!
//! Nothing in this crate is sent to a provider except ciphertext. `crates/bucketlog-vault-core/README.md` specifies the formats.

pub mod files;
#[cfg(not(target_family = "wasm"))]
mod profile;

#[cfg(not(target_family = "wasm"))]
pub use bucketlog_fs as atomic_file;
pub use bucketlog_vault_core::{
    BlobCipher, BucketAccess, CipherError, DataKey, DeviceCredential, DeviceError, DeviceName, ENVELOPE_OVERHEAD_BYTES,
    Invitation, InvitationError, Keys, MAX_PLAINTEXT_BYTES, PhraseError, RecoveryKey, RecoveryKeyError, RecoveryPhrase,
    VaultError, device,
};
#[cfg(not(target_family = "wasm"))]
pub use profile::{LockedWrite, Profile, ProfileError, UnconfirmedWrite};

/// Returns the `is_metadata` of `Bucket::export_with_metadata` for a bucket with files. It selects every
/// entry that other entries may need.
pub fn build_metadata_filter(keys: &Keys, access: &BucketAccess) -> impl Fn(&[u8]) -> bool + Send + use<> {
    use bucketlog_vault_core::envelope::BodyKind;
    let keyring = bucketlog_vault_core::keyring::Keyring::new(keys, access);
    move |prefix| {
        let is_data = |kind| matches!(kind, BodyKind::Pack | BodyKind::Blob { is_private: false, .. });
        keyring.open_header(prefix).is_some_and(|header| !is_data(header.body_kind))
    }
}
