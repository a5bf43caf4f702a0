//! The BIP-39 recovery phrase, from which every key of a profile is derived.

use std::fmt;
use std::str::FromStr;

use bip39::{Language, Mnemonic};
use bucketlog_proof::random::generate_bytes;

use crate::recovery_key::TEXT_PREFIX;

const WORD_COUNT: usize = 24;

/// 24 English words that encode 256 random bits and a checksum.
#[derive(Clone, PartialEq, Eq)]
pub struct RecoveryPhrase(Mnemonic);

/// The messages name a word's position and never the word, because they may reach a log.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum PhraseError {
    #[error("the recovery phrase has {actual} words, expected {WORD_COUNT}")]
    WordCount { actual: usize },
    #[error("word {position} of the recovery phrase is not in the BIP-39 English word list; check its spelling")]
    UnknownWord { position: usize },
    #[error("the recovery phrase's checksum is invalid; check each word and their order")]
    Checksum,
    #[error(
        "this is a recovery key, and not a recovery phrase; it needs its password, as in `init --recover --password-file`"
    )]
    RecoveryKey,
}

impl RecoveryPhrase {
    pub fn generate() -> Self {
        Self::from_entropy(&generate_bytes())
    }

    pub(crate) fn from_entropy(entropy: &[u8; 32]) -> Self {
        Self(Mnemonic::from_entropy(entropy).expect("256 bits is a valid entropy length"))
    }

    /// Returns the words in lowercase, separated by single spaces.
    pub fn expose_words(&self) -> String {
        self.0.to_string()
    }

    pub(crate) fn to_entropy(&self) -> Vec<u8> {
        self.0.to_entropy()
    }
}

/// Ignores letter case and everything that is not a letter: spaces, line ends, punctuation and word numbers.
impl FromStr for RecoveryPhrase {
    type Err = PhraseError;

    fn from_str(text: &str) -> Result<Self, PhraseError> {
        let text = text.to_lowercase();
        if text.contains(TEXT_PREFIX) {
            return Err(PhraseError::RecoveryKey);
        }
        let words: Vec<&str> =
            text.split(|character: char| !character.is_alphabetic()).filter(|word| !word.is_empty()).collect();
        if words.len() != WORD_COUNT {
            return Err(PhraseError::WordCount { actual: words.len() });
        }
        let result = Mnemonic::parse_in_normalized(Language::English, &normalize_text(&words.join(" ")));
        result.map(Self).map_err(|error| match error {
            bip39::Error::UnknownWord(index) => PhraseError::UnknownWord { position: index + 1 },
            _ => PhraseError::Checksum,
        })
    }
}

impl fmt::Debug for RecoveryPhrase {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("RecoveryPhrase(<redacted>)")
    }
}

/// Returns the NFKD form of `text`.
pub(crate) fn normalize_text(text: &str) -> String {
    // A browser has its own Unicode tables, which would add over 50 KB to the module's download.
    cfg_select! {
        target_family = "wasm" => js_sys::JsString::from(text).normalize("NFKD").into(),
        _ => unicode_normalization::UnicodeNormalization::nfkd(text).collect(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn recovery_key_is_reported_as_one() {
        let key = crate::RecoveryKey::create(&RecoveryPhrase::generate(), "correct horse battery").unwrap();
        assert_eq!(format!("{key}\n").parse::<RecoveryPhrase>(), Err(PhraseError::RecoveryKey));
    }

    #[test]
    fn parsing_ignores_case_separators_and_numbering() {
        let phrase = RecoveryPhrase::generate();
        let words = phrase.expose_words();
        let numbered: String =
            words.split(' ').enumerate().map(|(index, word)| format!("{}. {word}\r\n", index + 1)).collect();
        let variants = [
            words.to_uppercase(),
            format!("\u{feff}  {}\r\n\r\n", words.replace(' ', " \t ")),
            format!("\"{}\"", words.replace(' ', ", ")),
            words.replace(' ', "\u{a0}"),
            words.replace(' ', "-"),
            numbered,
        ];
        for variant in variants {
            assert_eq!(variant.parse().as_ref(), Ok(&phrase), "{variant:?}");
        }
    }

    #[test]
    fn errors_name_the_cause() {
        let parse_with_suffix = |suffix: &str| ("abandon ".repeat(23) + suffix).parse::<RecoveryPhrase>();
        assert_eq!(parse_with_suffix("art").unwrap().to_entropy(), [0; 32]);
        assert_eq!(parse_with_suffix(""), Err(PhraseError::WordCount { actual: 23 }));
        assert_eq!(parse_with_suffix("artt"), Err(PhraseError::UnknownWord { position: 24 }));
        assert_eq!(parse_with_suffix("abandon"), Err(PhraseError::Checksum));
    }
}
