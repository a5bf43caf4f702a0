//! Ed25519 signing and verification. Every signature covers a 32-byte domain-separated digest.
//!
//! Verification follows ZIP-215, under which batch and single verification accept the same signatures.

use std::fmt;
use std::sync::Arc;

use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use ed25519_zebra::{VerificationKey, VerificationKeyBytes, batch};

use crate::{Digest, PublicKey, Signature, VerifyError};

/// A secret key. Clones share it.
#[derive(Clone)]
pub struct SigningKey {
    pair: Arc<Ed25519KeyPair>,
    public_key: PublicKey,
}

impl SigningKey {
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        let pair = Ed25519KeyPair::from_seed_unchecked(seed).expect("every 32-byte seed is valid");
        let public_key = PublicKey(pair.public_key().as_ref().try_into().expect("a public key has 32 bytes"));
        Self { pair: Arc::new(pair), public_key }
    }

    pub fn generate() -> Self {
        Self::from_seed(&rand::random())
    }

    pub fn public_key(&self) -> PublicKey {
        self.public_key
    }

    pub fn sign_digest(&self, digest: &Digest) -> Signature {
        Signature(self.pair.sign(&digest.0).as_ref().try_into().expect("a signature has 64 bytes"))
    }
}

impl fmt::Debug for SigningKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "SigningKey({:?})", self.public_key)
    }
}

/// The inputs of one signature check.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SignedDigest {
    pub signer: PublicKey,
    pub digest: Digest,
    pub signature: Signature,
}

/// Checks signatures. Implementations differ in cost only.
pub trait SignatureVerifier {
    fn verify_signature(&self, signed: &SignedDigest) -> Result<(), VerifyError>;
}

/// Checks each signature when asked.
#[derive(Clone, Copy, Debug, Default)]
pub struct DirectVerifier;

impl SignatureVerifier for DirectVerifier {
    fn verify_signature(&self, signed: &SignedDigest) -> Result<(), VerifyError> {
        VerificationKey::try_from(signed.signer.0)
            .and_then(|key| key.verify(&signed.signature.0.into(), &signed.digest.0))
            .map_err(|_| VerifyError::InvalidSignature { signer: signed.signer })
    }
}

/// Remembers recent valid signatures, because one batch signature covers many statements.
#[derive(Debug)]
pub struct CachingVerifier {
    valid: quick_cache::sync::Cache<SignedDigest, ()>,
}

impl CachingVerifier {
    pub fn new(capacity: usize) -> Self {
        Self { valid: quick_cache::sync::Cache::new(capacity) }
    }

    /// Verifies `signatures` as one batch and caches them if all are valid.
    ///
    /// This is an optimization: callers still call `verify_signature`, which finds the invalid ones.
    pub fn preload_signatures(&self, signatures: &mut Vec<SignedDigest>) {
        signatures.retain(|signed| !self.valid.contains_key(signed));
        signatures.sort_unstable();
        signatures.dedup();
        if signatures.len() > 1 && is_batch_valid(signatures) {
            signatures.iter().for_each(|signed| self.insert_valid(*signed));
        }
        signatures.clear();
    }

    /// Caches a signature that this process created.
    pub fn insert_valid(&self, signed: SignedDigest) {
        self.valid.insert(signed, ());
    }
}

impl SignatureVerifier for CachingVerifier {
    fn verify_signature(&self, signed: &SignedDigest) -> Result<(), VerifyError> {
        if !self.valid.contains_key(signed) {
            DirectVerifier.verify_signature(signed)?;
            self.insert_valid(*signed);
        }
        Ok(())
    }
}

/// Returns true if all of `signatures` are valid. It costs a fraction of checking each one.
pub fn is_batch_valid(signatures: &[SignedDigest]) -> bool {
    let mut verifier = batch::Verifier::new();
    for signed in signatures {
        let signature = ed25519_zebra::Signature::from(signed.signature.0);
        verifier.queue((VerificationKeyBytes::from(signed.signer.0), signature, &signed.digest.0));
    }
    verifier.verify(rand::rng()).is_ok()
}
