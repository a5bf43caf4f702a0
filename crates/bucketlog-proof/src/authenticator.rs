//! Message authentication codes with which a writer spares the followers the check of its signature.
//!
//! A writer shares one [`WriterKey`] with each provider. An [`Authenticator`] convinces only that provider, so the
//! proposer, whose vote the others rely on, still verifies the signature. `crates/bucketlog-protocol/README.md` has the rules.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::hash_tagged;
use crate::{
    Digest, DirectVerifier, NetworkId, ProviderId, PublicKey, Signature, SignatureVerifier, SignedDigest, SigningKey,
    VerifyError, WriterSignature,
};

/// The label under which both ends export a [`SessionBinding`] from TLS.
pub const SESSION_BINDING_LABEL: &[u8] = b"EXPORTER-bucketlog-writer-key";

/// A value that only the two ends of one TLS session know.
pub type SessionBinding = [u8; 32];

/// An entry's authenticators, in the order of its bucket's primaries.
pub type Authenticators = [Authenticator; 3];

/// The default, all zeros, stands for a missing one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Authenticator(pub [u8; 16]);

impl Authenticator {
    pub fn is_missing(&self) -> bool {
        *self == Self::default()
    }
}

/// The secret of one writer and one provider. With it, another primary could forge the writer's blobs.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct WriterKey(pub [u8; 32]);

impl WriterKey {
    /// Returns the authenticator of the entry with `entry_id`. It is missing if `signature` covers several entries.
    ///
    /// It covers the signature, so only the writer can pair it with an invalid one.
    pub fn authenticate_entry(&self, entry_id: &Digest, signature: &WriterSignature) -> Authenticator {
        let WriterSignature { inclusion, signature } = signature;
        if (inclusion.index, inclusion.size) != (0, 1) || !inclusion.path.is_empty() {
            return Authenticator::default();
        }
        let mut input = [0; 96];
        input[..32].copy_from_slice(&entry_id.0);
        input[32..].copy_from_slice(&signature.0);
        Authenticator(*blake3::keyed_hash(&self.0, &input).as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }

    /// Encrypts the key of `writer` and `provider` for storage, or decrypts it. Only `writer` can compute the keystream.
    pub fn apply_keystream(&self, writer: &SigningKey, network: &NetworkId, provider: &ProviderId) -> Self {
        let keystream = writer.derive_secret(&hash_tagged("bucketlog/stored-writer-key/1", &(network, provider)));
        Self(std::array::from_fn(|index| self.0[index] ^ keystream[index]))
    }
}

impl fmt::Debug for WriterKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("WriterKey(..)")
    }
}

/// What a provider derives every [`WriterKey`] from. It follows from the provider's key, so nothing is stored.
#[derive(Clone, Copy)]
pub struct WriterSecret([u8; 32]);

impl WriterSecret {
    pub fn derive(provider_key: &SigningKey, network: &NetworkId) -> Self {
        Self(provider_key.derive_secret(&hash_tagged("bucketlog/writer-secret/1", network)))
    }

    pub fn derive_writer_key(&self, writer: &PublicKey) -> WriterKey {
        WriterKey(blake3::keyed_hash(&self.0, &writer.0).into())
    }

    /// Returns true if `writer` has made `authenticator` for this provider, the entry with `entry_id` and `signature`.
    pub fn is_authentic(
        &self,
        authenticator: &Authenticator,
        writer: &PublicKey,
        entry_id: &Digest,
        signature: &WriterSignature,
    ) -> bool {
        let compute_expected = || self.derive_writer_key(writer).authenticate_entry(entry_id, signature);
        !authenticator.is_missing() && constant_time_eq::constant_time_eq_16(&compute_expected().0, &authenticator.0)
    }
}

/// A writer's request for its key at one provider. It is valid in one TLS session only.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct WriterKeyRequest {
    pub writer: PublicKey,
    pub signature: Signature,
}

impl WriterKeyRequest {
    pub fn sign(writer: &SigningKey, network: &NetworkId, provider: &ProviderId, binding: &SessionBinding) -> Self {
        Self { writer: writer.public_key(), signature: writer.sign_digest(&hash_request(network, provider, binding)) }
    }

    /// Returns the writer's key if the request is for the provider of `provider_key` and the session of `binding`.
    pub fn issue_key(
        &self,
        provider_key: &SigningKey,
        network: &NetworkId,
        binding: &SessionBinding,
    ) -> Result<WriterKey, VerifyError> {
        let digest = hash_request(network, &provider_key.public_key(), binding);
        DirectVerifier.verify_signature(&SignedDigest { signer: self.writer, digest, signature: self.signature })?;
        Ok(WriterSecret::derive(provider_key, network).derive_writer_key(&self.writer))
    }
}

fn hash_request(network: &NetworkId, provider: &ProviderId, binding: &SessionBinding) -> Digest {
    hash_tagged("bucketlog/writer-key/1", &(network, provider, binding))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{BucketId, Entry, EntryKind, SignedEntry, WriteId};

    const NETWORK: NetworkId = NetworkId([9; 32]);

    fn sign_entries(writer: &SigningKey, count: u8) -> Vec<SignedEntry> {
        let create_entry = |index| {
            Entry::new(BucketId([3; 32]), EntryKind::Blob, WriteId([index; 16]), writer.public_key(), "blob".into())
        };
        SignedEntry::sign_entries((0..count).map(|index| create_entry(index).unwrap()).collect(), writer, &NETWORK)
    }

    #[test]
    fn authenticator_binds_the_provider_network_writer_entry_and_signature() {
        let [provider, writer, other] = [1, 2, 3].map(|seed| SigningKey::from_seed(&[seed; 32]));
        let (secret, signed) = (WriterSecret::derive(&provider, &NETWORK), sign_entries(&writer, 1).remove(0));
        let (writer, id, signature) = (writer.public_key(), signed.entry.header.id(), signed.signature);
        let authenticator = secret.derive_writer_key(&writer).authenticate_entry(&id, &signature);
        assert!(secret.is_authentic(&authenticator, &writer, &id, &signature));

        for secret in [WriterSecret::derive(&other, &NETWORK), WriterSecret::derive(&provider, &NetworkId([8; 32]))] {
            assert!(!secret.is_authentic(&authenticator, &writer, &id, &signature));
        }
        assert!(!secret.is_authentic(&authenticator, &other.public_key(), &id, &signature));
        assert!(!secret.is_authentic(&authenticator, &writer, &Digest([0; 32]), &signature));
        let mut altered = [(); 4].map(|()| signature.clone());
        altered[0].signature.0[63] ^= 1;
        altered[1].inclusion.index = 1;
        altered[2].inclusion.size = 2;
        altered[3].inclusion.path = [id].into();
        for signature in altered {
            assert!(!secret.is_authentic(&authenticator, &writer, &id, &signature));
        }
    }

    #[test]
    fn missing_authenticator_is_not_authentic_for_a_shared_signature() {
        let [provider, writer] = [1, 2].map(|seed| SigningKey::from_seed(&[seed; 32]));
        let (secret, signed) = (WriterSecret::derive(&provider, &NETWORK), sign_entries(&writer, 2).remove(0));
        let (writer, id) = (writer.public_key(), signed.entry.header.id());
        let authenticator = secret.derive_writer_key(&writer).authenticate_entry(&id, &signed.signature);
        assert!(authenticator.is_missing() && !secret.is_authentic(&authenticator, &writer, &id, &signed.signature));
    }

    #[test]
    fn request_binds_the_writer_provider_network_and_session() {
        let [provider, writer, other] = [1, 2, 3].map(|seed| SigningKey::from_seed(&[seed; 32]));
        let request = WriterKeyRequest::sign(&writer, &NETWORK, &provider.public_key(), &[4; 32]);
        let expected = WriterSecret::derive(&provider, &NETWORK).derive_writer_key(&writer.public_key());
        assert_eq!(request.issue_key(&provider, &NETWORK, &[4; 32]), Ok(expected));
        assert!(request.issue_key(&provider, &NETWORK, &[5; 32]).is_err());
        assert!(request.issue_key(&provider, &NetworkId([8; 32]), &[4; 32]).is_err());
        assert!(request.issue_key(&other, &NETWORK, &[4; 32]).is_err());
        let request = WriterKeyRequest { writer: other.public_key(), ..request };
        assert!(request.issue_key(&provider, &NETWORK, &[4; 32]).is_err());
    }
}
