//! The batch equation of ZIP-215, over curve25519-dalek's points.
//!
//! The libraries' batch verifiers take keys as bytes, and spend a fifth of their time on decompressing them. This one
//! takes points, which a provider caches.

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::{IsIdentity, VartimeMultiscalarMul};
use curve25519_dalek::{EdwardsPoint, Scalar};
use rand::RngExt;
use sha2::{Digest as _, Sha512};

use super::{SignedDigest, encode_message};
use crate::PublicKey;
use crate::random::create_generator;

/// Returns the same as [`decompress_key`].
pub(super) type KeyDecompressor = dyn Fn(&PublicKey) -> Option<EdwardsPoint> + Send + Sync;

pub(super) fn decompress_key(key: &PublicKey) -> Option<EdwardsPoint> {
    CompressedEdwardsY(key.0).decompress()
}

/// Returns true if `8 * (R + challenge * A - s * B)` is the identity for all of `signatures`.
pub(super) fn is_equation_valid(signatures: &[SignedDigest], decompress_key: &KeyDecompressor) -> bool {
    compute_weighted_sum(signatures, decompress_key).is_some_and(|sum| sum.mul_by_cofactor().is_identity())
}

/// Sums the equations with random 128-bit weights, and one term per signer. Returns `None` if an encoding is invalid.
fn compute_weighted_sum(signatures: &[SignedDigest], decompress_key: &KeyDecompressor) -> Option<EdwardsPoint> {
    let mut sorted = Vec::from_iter(signatures);
    sorted.sort_unstable_by_key(|signed| &signed.signer);
    let (mut generator, mut base_scalar) = (create_generator(), Scalar::ZERO);
    let mut terms = Vec::with_capacity(2 * signatures.len() + 1);
    for group in sorted.chunk_by(|left, right| left.signer == right.signer) {
        let mut key_scalar = Scalar::ZERO;
        for SignedDigest { signer, digest, signature } in group {
            let &[r, s] = signature.0.as_chunks().0 else { unreachable!("a signature has 64 bytes") };
            let hash = Sha512::new_with_prefix(r).chain_update(signer.0).chain_update(encode_message(digest));
            let weight = Scalar::from(generator.random::<u128>());
            key_scalar += weight * Scalar::from_bytes_mod_order_wide(&hash.finalize().into());
            base_scalar -= weight * Scalar::from_canonical_bytes(s).into_option()?;
            terms.push((weight, CompressedEdwardsY(r).decompress()?));
        }
        terms.push((key_scalar, decompress_key(&group[0].signer)?));
    }
    terms.push((base_scalar, ED25519_BASEPOINT_POINT));
    Some(EdwardsPoint::vartime_multiscalar_mul(terms.iter().map(|term| &term.0), terms.iter().map(|term| &term.1)))
}
