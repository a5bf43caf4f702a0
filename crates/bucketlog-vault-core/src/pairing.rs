//! The three messages with which a device enrolls another one that knows a short code.
//!
//! SPAKE2 turns the code into a key. Whoever relays the messages learns nothing to test codes against, and the enrolled
//! device answers one request, so an attacker has one guess at the code's 30 secret bits.

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::devices::DeviceConsent;
use bucketlog_proof::random::{create_generator, generate_u64};
use bucketlog_proof::{NetworkId, PublicKey, SigningKey, decode, encode};
use spake2::{Ed25519Group, Identity, Password, Spake2};

use crate::BlobCipher;
use crate::device::{DeviceName, DeviceSecrets, NameRequest, create_secret_cipher};

/// Crockford's alphabet, which has no two characters that look alike.
const ALPHABET: &[u8; 32] = b"0123456789ABCDEFGHJKMNPQRSTVWXYZ";
const CODE_LENGTH: usize = 12;
const SECRET_BITS: u32 = 30;

/// 60 random bits: the ledger's channel, and the secret. Its text form is `XXXX-XXXX-XXXX`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct PairingCode(u64);

/// The side of the enrolled device, before the request.
pub struct PairingOffer(Spake2<Ed25519Group>);

/// Encrypts and decrypts the last message.
pub struct PairingChannel(BlobCipher);

/// What the enrolled device gives the new one.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct PairingResult {
    pub secrets: DeviceSecrets,
    pub bucket_index: u32,
    pub name: String,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PairingError {
    #[error("a pairing code has {CODE_LENGTH} letters and digits, such as 7K2M-QX94-TB0C")]
    MalformedCode,
    #[error("the two devices have different pairing codes; each code allows one attempt, so start again")]
    WrongCode,
    #[error("the other device has refused the pairing: {0}")]
    Refused(String),
}

impl PairingCode {
    pub fn generate() -> Self {
        Self(generate_u64() >> (u64::BITS - 2 * SECRET_BITS))
    }

    pub fn get_channel(&self) -> u32 {
        (self.0 >> SECRET_BITS) as u32
    }

    /// Returns the first message, with which a device of `owner` opens the channel.
    pub fn start_offer(&self, network: &NetworkId, owner: PublicKey) -> (PairingOffer, Vec<u8>) {
        let (password, [offerer, requester]) = self.bind_parties(network, &owner);
        let (state, message) = Spake2::start_a_with_rng(&password, &offerer, &requester, create_generator());
        (PairingOffer(state), encode(&(owner, message)))
    }

    /// Returns the second message, with which the key `device` answers `offer`.
    pub fn answer_offer(
        &self,
        network: &NetworkId,
        offer: &[u8],
        device: &SigningKey,
        name: &NameRequest,
    ) -> Result<(PairingChannel, Vec<u8>), PairingError> {
        let (owner, offer): (PublicKey, Vec<u8>) = decode(offer).or(Err(PairingError::WrongCode))?;
        let (password, [offerer, requester]) = self.bind_parties(network, &owner);
        let (state, message) =
            Spake2::<Ed25519Group>::start_b_with_rng(&password, &offerer, &requester, create_generator());
        let key = state.finish(&offer).or(Err(PairingError::WrongCode))?;
        let request = encode(&(DeviceConsent::sign(device, network, owner), name.name.as_str(), name.allows_suffix));
        let request = create_secret_cipher(&key, b"pairing-request").encrypt_blob(&request).expect("it fits in a blob");
        Ok((PairingChannel::new(&key), encode(&(message, request))))
    }

    fn bind_parties(&self, network: &NetworkId, owner: &PublicKey) -> (Password, [Identity; 2]) {
        (Password::new(self.0.to_le_bytes()), [Identity::new(&owner.0), Identity::new(&network.0)])
    }
}

impl PairingOffer {
    /// Decrypts the second message.
    pub fn open_request(self, bytes: &[u8]) -> Result<(PairingChannel, DeviceConsent, NameRequest), PairingError> {
        let open_message = || {
            let (message, request): (Vec<u8>, Vec<u8>) = decode(bytes).ok()?;
            let key = self.0.finish(&message).ok()?;
            let request = create_secret_cipher(&key, b"pairing-request").decrypt_blob(&request).ok()?;
            let (consent, name, allows_suffix): (DeviceConsent, String, bool) = decode(&request).ok()?;
            let name: DeviceName = name.parse().ok()?;
            Some((PairingChannel::new(&key), consent, NameRequest { name, allows_suffix }))
        };
        open_message().ok_or(PairingError::WrongCode)
    }
}

impl PairingChannel {
    fn new(key: &[u8]) -> Self {
        Self(create_secret_cipher(key, b"pairing-result"))
    }

    /// Returns the third message. An error is the reason for which the device was not enrolled.
    pub fn encrypt_result(&self, result: &Result<PairingResult, String>) -> Vec<u8> {
        self.0.encrypt_blob(&encode(result)).expect("the keys fit in one blob")
    }

    pub fn decrypt_result(&self, bytes: &[u8]) -> Result<PairingResult, PairingError> {
        let result = self.0.decrypt_blob(bytes).ok().and_then(|bytes| decode(&bytes).ok());
        Result::map_err(result.ok_or(PairingError::WrongCode)?, PairingError::Refused)
    }
}

impl fmt::Display for PairingCode {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        (0..CODE_LENGTH).rev().try_for_each(|index| {
            let separator = if index % 4 == 0 && index > 0 { "-" } else { "" };
            write!(formatter, "{}{separator}", char::from(ALPHABET[(self.0 >> (5 * index)) as usize % 32]))
        })
    }
}

/// Ignores letter case and separators, and reads `O` as 0, and `I` and `L` as 1.
impl FromStr for PairingCode {
    type Err = PairingError;

    fn from_str(text: &str) -> Result<Self, PairingError> {
        let to_digit = |character: char| match character.to_ascii_uppercase() {
            'O' => Some(0),
            'I' | 'L' => Some(1),
            character => ALPHABET.iter().position(|byte| char::from(*byte) == character),
        };
        let digits: Option<Vec<usize>> =
            text.chars().filter(|character| character.is_alphanumeric()).map(to_digit).collect();
        let digits = digits.filter(|digits| digits.len() == CODE_LENGTH).ok_or(PairingError::MalformedCode)?;
        Ok(Self(digits.into_iter().fold(0, |value, digit| value << 5 | digit as u64)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NETWORK: NetworkId = NetworkId([1; 32]);

    #[test]
    fn code_is_read_as_people_type_it() {
        let code: PairingCode = "7K2M-QX94-TB01".parse().unwrap();
        assert_eq!(code.to_string(), "7K2M-QX94-TB01");
        for text in ["7k2m qx94 tbol\r\n", "\u{feff}7K2MQX94TBOI"] {
            assert!(text.parse() == Ok(code), "{text:?}");
        }
        for text in ["", "7K2M-QX94-TB0", "7K2M-QX94-TB011", "7K2M-QX94-TB0U", "7K2M-QX94-TB0é"] {
            assert!(text.parse::<PairingCode>() == Err(PairingError::MalformedCode), "{text:?}");
        }
    }

    #[test]
    fn request_opens_only_with_the_same_code_network_and_owner() {
        let (code, device, owner) = (PairingCode::generate(), SigningKey::generate(), PublicKey([2; 32]));
        let name = NameRequest { name: "phone".parse().unwrap(), allows_suffix: false };
        let run_exchange = |typed_code: PairingCode, network: NetworkId, claimed_owner: PublicKey| {
            let (offer, mut message) = code.start_offer(&NETWORK, owner);
            message[..32].copy_from_slice(&claimed_owner.0);
            let (requester, request) = typed_code.answer_offer(&network, &message, &device, &name).unwrap();
            let (offerer, consent, _) = offer.open_request(&request)?;
            assert_eq!((consent.owner, consent.key), (owner, device.public_key()));
            requester.decrypt_result(&offerer.encrypt_result(&Err("full".to_owned()))).map(drop)
        };
        assert_eq!(run_exchange(code, NETWORK, owner), Err(PairingError::Refused("full".to_owned())));
        assert_eq!(run_exchange(PairingCode(code.0 ^ 1), NETWORK, owner), Err(PairingError::WrongCode));
        assert_eq!(run_exchange(code, NetworkId([3; 32]), owner), Err(PairingError::WrongCode));
        assert_eq!(run_exchange(code, NETWORK, device.public_key()), Err(PairingError::WrongCode));
    }
}
