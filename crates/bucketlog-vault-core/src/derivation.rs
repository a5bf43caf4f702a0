//! Key derivation with HKDF-SHA-256.

use hkdf::Hkdf;
use sha2::Sha256;

/// The secret of an Ed25519 key.
pub type Seed = [u8; 32];

/// Returns 32 bytes of HKDF-SHA-256 output. The parts of `info` are concatenated.
pub(crate) fn derive_key(secret: &[u8], salt: &[u8], info: &[&[u8]]) -> [u8; 32] {
    let mut key = [0; 32];
    Hkdf::<Sha256>::new(Some(salt), secret)
        .expand_multi_info(info, &mut key)
        .expect("32 bytes is a valid HKDF-SHA-256 output length");
    key
}
