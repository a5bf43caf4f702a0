//! Transfers a bucket's data key from its owner to another profile, over any untrusted channel.
//!
//! The data key is encrypted to the X25519 form of the recipient's Ed25519 key, and the owner signs the result. A device
//! signs with the issuer key, and appends the owner's certificate of that key.

use std::str::FromStr;
use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::devices::IssuerCertificate;
use bucketlog_proof::{
    Canonical, DirectVerifier, NetworkId, PublicKey, Signature, SignatureVerifier, SignedDigest, decode, encode,
};

use crate::sealed::SealedKey;
use crate::{BucketAccess, Keys};

const TEXT_PREFIX: &str = "bucketlog-invitation-1-";

/// A bucket's data key, readable by one recipient. Its text form is a prefix and hex digits.
#[derive(Clone, Debug)]
pub struct Invitation {
    body: InvitationBody,
    signature: Signature,
    certificate: Option<IssuerCertificate>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
struct InvitationBody {
    owner: PublicKey,
    bucket_index: u32,
    recipient: PublicKey,
    data_key: SealedKey,
}

impl Canonical for InvitationBody {
    const DOMAIN: &'static str = "bucketlog/invitation/1";
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvitationError {
    #[error("key {0} is not a valid Ed25519 public key")]
    InvalidRecipient(PublicKey),
    #[error("the invitation is malformed: expected `{TEXT_PREFIX}` and the hex digits that `bucketlog grant` printed")]
    Malformed,
    #[error("the invitation is for key {expected}, but this profile's key is {actual}")]
    WrongRecipient { expected: PublicKey, actual: PublicKey },
    #[error("the invitation's signature is invalid: it was altered, or was created for another network")]
    InvalidSignature,
}

impl Invitation {
    /// Invites `recipient` to the bucket `bucket_index` of `owner`.
    pub fn create(
        owner: &Keys,
        bucket_index: u32,
        network: &NetworkId,
        recipient: PublicKey,
    ) -> Result<Self, InvitationError> {
        Self::create_for_access(
            owner,
            &BucketAccess { bucket_index, ..owner.derive_owner_access() },
            network,
            recipient,
        )
    }

    /// Invites `recipient` to the bucket of `access`, which belongs to `owner`.
    pub fn create_for_access(
        owner: &Keys,
        access: &BucketAccess,
        network: &NetworkId,
        recipient: PublicKey,
    ) -> Result<Self, InvitationError> {
        let data_key =
            SealedKey::seal(&access.data_key, &recipient).ok_or(InvitationError::InvalidRecipient(recipient))?;
        let body = InvitationBody { owner: access.owner, bucket_index: access.bucket_index, recipient, data_key };
        let (issuer, certificate) = owner.signing_key().get_issuer();
        Ok(Self { signature: issuer.sign_digest(&body.signing_digest(network)), body, certificate })
    }

    pub fn get_recipient(&self) -> PublicKey {
        self.body.recipient
    }

    /// Verifies the owner's signature and decrypts the data key.
    pub fn accept(&self, recipient: &Keys, network: &NetworkId) -> Result<BucketAccess, InvitationError> {
        let body = &self.body;
        let signer = self.certificate.map_or(body.owner, |certificate| certificate.key);
        let signed = SignedDigest { signer, digest: body.signing_digest(network), signature: self.signature };
        for signed in
            self.certificate.map(|certificate| certificate.to_signed_digest(body.owner)).iter().chain([&signed])
        {
            DirectVerifier.verify_signature(signed).map_err(|_| InvitationError::InvalidSignature)?;
        }
        let secret = recipient.list_sealing_secrets().into_iter().find(|secret| secret.public_key() == body.recipient);
        let actual = recipient.signing_key().public_key();
        let secret = secret.ok_or(InvitationError::WrongRecipient { expected: body.recipient, actual })?;
        let data_key = secret.unseal_key(&body.data_key).ok_or(InvitationError::Malformed)?;
        Ok(BucketAccess { owner: body.owner, bucket_index: body.bucket_index, data_key })
    }
}

/// The certificate ends the encoding, so that an owner's own invitation has the encoding of earlier releases.
impl BorshSerialize for Invitation {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (&self.body, self.signature).serialize(writer)?;
        self.certificate.iter().try_for_each(|certificate| certificate.serialize(writer))
    }
}

impl BorshDeserialize for Invitation {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let ((body, signature), mut bytes) = (BorshDeserialize::deserialize_reader(reader)?, Vec::new());
        let certificate = (reader.read_to_end(&mut bytes)? > 0).then(|| borsh::from_slice(&bytes)).transpose()?;
        Ok(Self { body, signature, certificate })
    }
}

impl fmt::Display for Invitation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{TEXT_PREFIX}{}", hex::encode(encode(self)))
    }
}

/// Ignores letter case and the white space that mail programs insert.
impl FromStr for Invitation {
    type Err = InvitationError;

    fn from_str(text: &str) -> Result<Self, InvitationError> {
        let text = text.split_whitespace().collect::<String>().to_lowercase();
        let bytes = text.strip_prefix(TEXT_PREFIX).and_then(|digits| hex::decode(digits).ok());
        bytes.and_then(|bytes| decode(&bytes).ok()).ok_or(InvitationError::Malformed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::RecoveryPhrase;

    const NETWORK: NetworkId = NetworkId([1; 32]);

    #[test]
    fn only_the_recipient_obtains_the_data_key() {
        let [owner, recipient, other] = [(); 3].map(|()| Keys::derive(&RecoveryPhrase::generate()));
        let text = Invitation::create(&owner, 0, &NETWORK, recipient.signing_key().public_key()).unwrap().to_string();
        assert!(!text.contains(&hex::encode(owner.derive_owner_access().data_key.0)));
        let invitation: Invitation = format!(" {}\r\n{}\n", &text[..70], text[70..].to_uppercase()).parse().unwrap();
        assert_eq!(invitation.accept(&recipient, &NETWORK), Ok(owner.derive_owner_access()));
        assert!(matches!(invitation.accept(&other, &NETWORK), Err(InvitationError::WrongRecipient { .. })));
        assert_eq!(invitation.accept(&recipient, &NetworkId([2; 32])), Err(InvitationError::InvalidSignature));
    }

    #[test]
    fn altered_invitation_is_rejected() {
        let [owner, recipient] = [(); 2].map(|()| Keys::derive(&RecoveryPhrase::generate()));
        let bytes = encode(&Invitation::create(&owner, 0, &NETWORK, recipient.signing_key().public_key()).unwrap());
        for index in 0..bytes.len() {
            let mut altered = bytes.clone();
            altered[index] ^= 1;
            let parsed = format!("{TEXT_PREFIX}{}", hex::encode(altered)).parse::<Invitation>();
            assert!(parsed.and_then(|invitation| invitation.accept(&recipient, &NETWORK)).is_err(), "byte {index}");
        }
    }

    #[test]
    fn small_order_recipient_is_rejected() {
        let key = PublicKey([0; 32]);
        let result = Invitation::create(&Keys::derive(&RecoveryPhrase::generate()), 0, &NETWORK, key);
        assert_eq!(result.unwrap_err(), InvitationError::InvalidRecipient(key));
    }
}
