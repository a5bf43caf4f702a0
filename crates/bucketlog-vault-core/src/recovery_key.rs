//! The recovery phrase, encrypted under a password, so that a company can store it without reading it.

use std::fmt;
use std::str::FromStr;

use argon2::{Algorithm, Argon2, Block, Params, Version};
use bucketlog_proof::random::generate_bytes;

use crate::device::{create_secret_cipher, decode_text, encode_text};
use crate::phrase::normalize_text;
use crate::{BlobCipher, ENVELOPE_OVERHEAD_BYTES, RecoveryPhrase};

/// The version fixes the parameters of the password hash, so a stored key cannot make a device use weaker ones.
pub(crate) const TEXT_PREFIX: &str = "bucketlog-recovery-1-";
const MEMORY_KIB: u32 = 64 << 10;
const PASS_COUNT: u32 = 3;
const LANE_COUNT: u32 = 4;
const SALT_BYTES: usize = 16;
const ENTROPY_BYTES: usize = 32;
const MIN_PASSWORD_LENGTH: usize = 12;
const MAX_PASSWORD_LENGTH: usize = 1024;

/// Its text form is a prefix and hex digits.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RecoveryKey {
    salt: [u8; SALT_BYTES],
    ciphertext: Vec<u8>,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum RecoveryKeyError {
    #[error("the password has {actual} characters, expected {MIN_PASSWORD_LENGTH} to {MAX_PASSWORD_LENGTH}")]
    PasswordLength { actual: usize },
    #[error("the recovery key is malformed: expected `{TEXT_PREFIX}` and hex digits with a valid checksum")]
    Malformed,
    #[error("the password is not that of the recovery key")]
    WrongPassword,
}

impl RecoveryKey {
    /// It hashes `password` with Argon2id, which blocks the thread and uses 64 MiB.
    pub fn create(phrase: &RecoveryPhrase, password: &str) -> Result<Self, RecoveryKeyError> {
        let actual = password.trim().chars().count();
        if !(MIN_PASSWORD_LENGTH..=MAX_PASSWORD_LENGTH).contains(&actual) {
            return Err(RecoveryKeyError::PasswordLength { actual });
        }
        let salt = generate_bytes();
        let ciphertext = derive_cipher(password, &salt)?.encrypt_blob(&phrase.to_entropy());
        Ok(Self { salt, ciphertext: ciphertext.expect("the entropy fits in a blob") })
    }

    /// It costs as much as [`Self::create`].
    pub fn decrypt_phrase(&self, password: &str) -> Result<RecoveryPhrase, RecoveryKeyError> {
        let entropy = derive_cipher(password, &self.salt)?.decrypt_blob(&self.ciphertext).ok();
        let entropy = entropy.and_then(|entropy| entropy.try_into().ok()).ok_or(RecoveryKeyError::WrongPassword)?;
        Ok(RecoveryPhrase::from_entropy(&entropy))
    }
}

impl fmt::Display for RecoveryKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&encode_text(TEXT_PREFIX, &[&self.salt, &self.ciphertext[..]].concat()))
    }
}

/// Ignores letter case and white space.
impl FromStr for RecoveryKey {
    type Err = RecoveryKeyError;

    fn from_str(text: &str) -> Result<Self, RecoveryKeyError> {
        let bytes = decode_text(TEXT_PREFIX, text).unwrap_or_default();
        let parts = bytes.split_first_chunk().filter(|(_, rest)| rest.len() == ENTROPY_BYTES + ENVELOPE_OVERHEAD_BYTES);
        parts.map(|(salt, rest)| Self { salt: *salt, ciphertext: rest.into() }).ok_or(RecoveryKeyError::Malformed)
    }
}

/// Keyboards differ in how they compose accented letters, and files end with a line break.
fn derive_cipher(password: &str, salt: &[u8]) -> Result<BlobCipher, RecoveryKeyError> {
    let (password, mut key) = (normalize_text(password.trim_start_matches('\u{feff}').trim()), [0; 32]);
    let parameters = Params::new(MEMORY_KIB, PASS_COUNT, LANE_COUNT, None).expect("the parameters are valid");
    let memory = vec![Block::default(); parameters.block_count()];
    Argon2::new(Algorithm::Argon2id, Version::V0x13, parameters)
        .hash_password_into_with_memory(password.as_bytes(), salt, &mut key, memory)
        .or(Err(RecoveryKeyError::PasswordLength { actual: password.len() }))?;
    Ok(create_secret_cipher(&key, b"recovery-key"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_password_decrypts_the_phrase() {
        let phrase = RecoveryPhrase::generate();
        let text = RecoveryKey::create(&phrase, "caf\u{e9} au lait noir").unwrap().to_string();
        assert!(!text.contains(&hex::encode(phrase.to_entropy())));
        let key: RecoveryKey = format!("\u{feff}{}\r\n{}\n", &text[..70], text[70..].to_uppercase()).parse().unwrap();
        assert_eq!(key.decrypt_phrase("\u{feff}cafe\u{301} au lait noir\r\n"), Ok(phrase.clone()));
        assert_eq!(key.decrypt_phrase("cafe au lait noir"), Err(RecoveryKeyError::WrongPassword));
        assert_eq!(RecoveryKey::create(&phrase, "short"), Err(RecoveryKeyError::PasswordLength { actual: 5 }));
        assert_eq!(text[..text.len() - 2].parse::<RecoveryKey>(), Err(RecoveryKeyError::Malformed));
    }
}
