//! Ed25519 signing and verification. Every signature covers a fixed prefix and a 32-byte domain-separated digest.
//!
//! Verification follows ZIP-215, under which batch and single verification accept the same signatures. It also
//! rejects small-order public keys, for which anyone can sign. `journal/signatures.md` compares the libraries.

mod batch;
mod signer;
#[cfg(feature = "simd-verifier")]
mod simd;

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use ed25519_zebra::VerificationKey;
use hex_literal::hex;
use quick_cache::sync::Cache;
use quick_cache::{OptionsBuilder, UnitWeighter};

use self::batch::{KeyDecompressor, decompress_key, is_equation_valid};
use crate::devices::IssuerCertificate;
use crate::random::generate_bytes;
use crate::{Digest, NetworkId, PublicKey, Signature, Statement, StatementSignature, VerifyError};

/// The SIMD verifier needs 10 KB of tables per signature, so a larger batch evicts the CPU's cache and is no cheaper.
const MAX_SIMD_BATCH_SIGNATURES: usize = 31;
/// From 95 signatures on, the other verifier uses Pippenger's method, which costs a fifth less per signature.
const MAX_BATCH_SIGNATURES: usize = 248;
const CACHE_SHARD_COUNT: usize = 8;
/// A signed message starts with this text's length in one byte and the text, as the SIMD verifier requires.
const NAMESPACE: &[u8] = b"bucketlog";
const MESSAGE_BYTES: usize = 1 + NAMESPACE.len() + size_of::<Digest>();

/// The y coordinates of the eight points of small order, and the two non-canonical encodings among them.
const SMALL_ORDER_COORDINATES: [[u8; 32]; 7] = [
    hex!("0000000000000000000000000000000000000000000000000000000000000000"),
    hex!("0100000000000000000000000000000000000000000000000000000000000000"),
    hex!("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05"),
    hex!("c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a"),
    hex!("ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f"),
    hex!("edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f"),
    hex!("eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f"),
];

impl PublicKey {
    /// Returns true if the key has no secret. No signature by such a key is valid.
    pub fn is_small_order(&self) -> bool {
        let mut coordinate = self.0;
        coordinate[31] &= 0x7f;
        SMALL_ORDER_COORDINATES.contains(&coordinate)
    }
}

/// A secret key. Clones share it.
#[derive(Clone)]
pub struct SigningKey {
    secrets: Arc<Secrets>,
    public_key: PublicKey,
}

struct Secrets {
    pair: signer::KeyPair,
    /// The key of [`SigningKey::derive_secret`]. It does not reveal the seed.
    derivation_key: [u8; 32],
    role: Option<Box<DeviceRole>>,
}

/// What makes a key the device of an owner.
struct DeviceRole {
    owner: PublicKey,
    issuer: SigningKey,
    certificate: IssuerCertificate,
}

impl SigningKey {
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self::with_role(seed, None)
    }

    /// Returns the key of a device of `owner`. `certificate` is the owner's for `issuer`.
    pub fn for_device(seed: &[u8; 32], owner: PublicKey, issuer: Self, certificate: IssuerCertificate) -> Self {
        Self::with_role(seed, Some(DeviceRole { owner, issuer, certificate }.into()))
    }

    fn with_role(seed: &[u8; 32], role: Option<Box<DeviceRole>>) -> Self {
        let (pair, public_key) = signer::derive_key_pair(seed);
        let derivation_key = blake3::derive_key("bucketlog/derived-secrets/1", seed);
        Self { secrets: Arc::new(Secrets { pair, derivation_key, role }), public_key }
    }

    pub fn generate() -> Self {
        Self::from_seed(&generate_bytes())
    }

    pub fn public_key(&self) -> PublicKey {
        self.public_key
    }

    /// Returns the key for which this one pays and owns buckets: a device's owner, or else [`Self::public_key`].
    pub fn account_key(&self) -> PublicKey {
        self.secrets.role.as_ref().map_or(self.public_key, |role| role.owner)
    }

    /// Returns the key that signs invitations and archives for [`Self::account_key`]. A device's has a certificate.
    pub fn get_issuer(&self) -> (&Self, Option<IssuerCertificate>) {
        self.secrets.role.as_ref().map_or((self, None), |role| (&role.issuer, Some(role.certificate)))
    }

    pub fn sign_digest(&self, digest: &Digest) -> Signature {
        signer::sign_message(&self.secrets.pair, &encode_message(digest))
    }

    /// Returns a secret for the domain-separated `purpose`, which only a holder of the seed can compute.
    pub(crate) fn derive_secret(&self, purpose: &Digest) -> [u8; 32] {
        blake3::keyed_hash(&self.secrets.derivation_key, &purpose.0).into()
    }
}

impl fmt::Debug for SigningKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "SigningKey({:?})", self.public_key)
    }
}

/// Returns the bytes that a signature of `digest` covers.
pub fn encode_message(digest: &Digest) -> [u8; MESSAGE_BYTES] {
    let mut message = [NAMESPACE.len() as u8; MESSAGE_BYTES];
    message[1..=NAMESPACE.len()].copy_from_slice(NAMESPACE);
    message[1 + NAMESPACE.len()..].copy_from_slice(&digest.0);
    message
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

    /// Returns [`StatementSignature::to_signed_digest`].
    fn hash_statement(
        &self,
        statement: &Statement,
        signature: &StatementSignature,
        network: &NetworkId,
    ) -> Result<SignedDigest, VerifyError> {
        signature.to_signed_digest(statement, network)
    }
}

/// Checks each signature when asked.
#[derive(Clone, Copy, Debug, Default)]
pub struct DirectVerifier;

impl SignatureVerifier for DirectVerifier {
    fn verify_signature(&self, signed: &SignedDigest) -> Result<(), VerifyError> {
        let is_valid = !signed.signer.is_small_order()
            && VerificationKey::try_from(signed.signer.0)
                .is_ok_and(|key| key.verify(&signed.signature.0.into(), &encode_message(&signed.digest)).is_ok());
        if is_valid { Ok(()) } else { Err(VerifyError::InvalidSignature { signer: signed.signer }) }
    }
}

/// Remembers recent valid signatures, because one batch signature covers many statements.
pub struct CachingVerifier {
    valid: Cache<SignedDigest, ()>,
    decompress_key: Box<KeyDecompressor>,
    signature_count: AtomicU64,
    batch_count: AtomicU64,
}

impl CachingVerifier {
    /// Creates a verifier that remembers about the last `capacity` signatures.
    pub fn new(capacity: usize) -> Self {
        // Eviction must be first-in, first-out. By default, a full cache leaves 3% of its capacity to new items,
        // and evicts preloaded signatures before they are used.
        let options = OptionsBuilder::new()
            .weight_capacity(capacity as u64)
            .estimated_items_capacity(capacity)
            .shards(CACHE_SHARD_COUNT)
            .hot_allocation(0.0)
            .ghost_allocation(0.0)
            .build()
            .expect("the capacity is set");
        let valid = Cache::with_options(options, UnitWeighter, Default::default(), Default::default());
        Self { valid, decompress_key: Box::new(decompress_key), signature_count: 0.into(), batch_count: 0.into() }
    }

    /// Also keeps up to `capacity` decompressed keys, of about 230 bytes each. Batches without AVX-512 use them.
    pub fn with_key_cache(self, capacity: usize) -> Self {
        let points = Cache::new(capacity);
        let get_point = move |key: &PublicKey| {
            points.get(key).or_else(|| decompress_key(key).inspect(|point| points.insert(*key, *point)))
        };
        Self { decompress_key: Box::new(get_point), ..self }
    }

    /// Returns the number of signatures that were not in the cache, and the number of batches that verified them.
    pub fn count_verifications(&self) -> (u64, u64) {
        (self.signature_count.load(Ordering::Relaxed), self.batch_count.load(Ordering::Relaxed))
    }

    fn verify_batch(&self, signatures: &[SignedDigest]) -> bool {
        self.signature_count.fetch_add(signatures.len() as u64, Ordering::Relaxed);
        self.batch_count.fetch_add(1, Ordering::Relaxed);
        is_batch_valid_with(signatures, &self.decompress_key)
    }

    /// Verifies `signatures` in batches, caches each batch that is entirely valid, and clears the list.
    ///
    /// This is an optimization: callers still call `verify_signature`, which finds the invalid ones.
    pub fn preload_signatures(&self, signatures: &mut Vec<SignedDigest>) {
        signatures.sort_unstable();
        signatures.dedup();
        let results = self.verify_in_batches(signatures);
        let valid = signatures.drain(..).zip(results).filter(|(_, is_valid)| *is_valid);
        valid.for_each(|(signed, _)| self.insert_valid(signed));
    }

    /// Returns, for each of `signatures`, whether it is cached or its batch is entirely valid. Caches nothing.
    pub fn verify_in_batches(&self, signatures: &[SignedDigest]) -> Vec<bool> {
        let mut results: Vec<bool> = signatures.iter().map(|signed| self.valid.contains_key(signed)).collect();
        let mut unknown = Vec::with_capacity(signatures.len());
        unknown
            .extend(signatures.iter().zip(&results).filter(|(_, is_cached)| !**is_cached).map(|(signed, _)| *signed));
        let batch_count = unknown.len().div_ceil(get_max_batch_length()).max(1);
        let mut unknown_results = results.iter_mut().filter(|is_cached| !**is_cached);
        for batch in unknown.chunks(unknown.len().div_ceil(batch_count).max(1)) {
            let is_valid = self.verify_batch(batch);
            unknown_results.by_ref().take(batch.len()).for_each(|result| *result = is_valid);
        }
        results
    }

    pub fn is_cached(&self, signed: &SignedDigest) -> bool {
        self.valid.contains_key(signed)
    }

    /// Caches a signature that this process created, or that [`Self::verify_in_batches`] accepted.
    pub fn insert_valid(&self, signed: SignedDigest) {
        self.valid.insert(signed, ());
    }
}

impl fmt::Debug for CachingVerifier {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("CachingVerifier").finish_non_exhaustive()
    }
}

impl SignatureVerifier for CachingVerifier {
    fn verify_signature(&self, signed: &SignedDigest) -> Result<(), VerifyError> {
        if !self.valid.contains_key(signed) {
            if !self.verify_batch(std::slice::from_ref(signed)) {
                return Err(VerifyError::InvalidSignature { signer: signed.signer });
            }
            self.insert_valid(*signed);
        }
        Ok(())
    }
}

fn get_max_batch_length() -> usize {
    let has_simd = cfg_select! {
        feature = "simd-verifier" => simd::is_simd_faster(MAX_SIMD_BATCH_SIGNATURES),
        _ => false,
    };
    if has_simd { MAX_SIMD_BATCH_SIGNATURES } else { MAX_BATCH_SIGNATURES }
}

/// Returns true if all of `signatures` are valid. With AVX-512, a batch of 32 costs a quarter of checking each one.
pub fn is_batch_valid(signatures: &[SignedDigest]) -> bool {
    is_batch_valid_with(signatures, &decompress_key)
}

fn is_batch_valid_with(signatures: &[SignedDigest], decompress_key: &KeyDecompressor) -> bool {
    if signatures.len() < 2 {
        return signatures.iter().all(|signed| DirectVerifier.verify_signature(signed).is_ok());
    }
    if signatures.iter().any(|signed| signed.signer.is_small_order()) {
        return false;
    }
    #[cfg(feature = "simd-verifier")]
    if simd::is_simd_faster(signatures.len()) {
        return simd::is_simd_batch_valid(signatures);
    }
    is_equation_valid(signatures, decompress_key)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sign_digests(count: usize) -> Vec<SignedDigest> {
        let key = SigningKey::from_seed(&[1; 32]);
        let sign = |digest| SignedDigest { signer: key.public_key(), digest, signature: key.sign_digest(&digest) };
        (0..count).map(|index| sign(crate::mmr::hash_leaf(&index.to_le_bytes()))).collect()
    }

    /// `is_batch_valid` reaches this verifier only on some CPUs.
    #[cfg(feature = "simd-verifier")]
    #[test]
    fn simd_verifier_checks_the_same_message() {
        let mut signatures = sign_digests(9);
        assert!(simd::is_simd_batch_valid(&signatures));
        signatures[8].digest.0[0] ^= 1;
        assert!(!simd::is_simd_batch_valid(&signatures));
    }

    /// With AVX-512, `is_batch_valid` passes only small batches to the equation.
    #[test]
    fn equation_with_cached_keys_agrees_with_single_checks() {
        let sign_digest = |index: usize| {
            let (key, digest) = (SigningKey::from_seed(&[index as u8 % 37; 32]), Digest([index as u8; 32]));
            SignedDigest { signer: key.public_key(), digest, signature: key.sign_digest(&digest) }
        };
        let verifier = CachingVerifier::new(16).with_key_cache(32);
        for length in [2, 19, MAX_BATCH_SIGNATURES] {
            let valid = Vec::from_iter((0..length).map(sign_digest));
            for bit in (0..128 * 8).step_by(length / 2) {
                let mut batch = valid.clone();
                let SignedDigest { signer, digest, signature } = &mut batch[bit % length];
                *signer.0.iter_mut().chain(&mut digest.0).chain(&mut signature.0).nth(bit / 8).unwrap() ^=
                    1 << (bit % 8);
                assert!(DirectVerifier.verify_signature(&batch[bit % length]).is_err());
                assert!(!is_equation_valid(&batch, &verifier.decompress_key), "bit {bit} of {length} signatures");
            }
            assert!(is_equation_valid(&valid, &verifier.decompress_key), "{length} signatures");
        }
    }

    #[test]
    fn full_cache_keeps_preloaded_signatures() {
        let verifier = CachingVerifier::new(4096);
        for batch in sign_digests(8192).chunks(1024) {
            verifier.preload_signatures(&mut batch.to_vec());
            assert_eq!(batch.iter().filter(|signed| verifier.valid.contains_key(*signed)).count(), batch.len());
        }
    }

    #[test]
    fn results_follow_the_order_of_cached_valid_and_invalid_signatures() {
        let (verifier, length) = (CachingVerifier::new(4096), get_max_batch_length());
        let mut signatures = sign_digests(2 * length + 1);
        verifier.insert_valid(signatures[1]);
        signatures[0].signature.0[40] ^= 1;
        let expected: Vec<bool> = (0..signatures.len()).map(|index| index == 1 || index > length).collect();
        assert_eq!(verifier.verify_in_batches(&signatures), expected);
        assert!(verifier.verify_signature(&signatures[0]).is_err());
    }

    #[test]
    fn invalid_signature_affects_only_its_own_batch() {
        let verifier = CachingVerifier::new(4096);
        let mut signatures = sign_digests(3 * get_max_batch_length());
        signatures[0].signature.0[40] ^= 1;
        verifier.preload_signatures(&mut signatures);
        assert_eq!(verifier.valid.len(), 2 * get_max_batch_length());
    }
}
