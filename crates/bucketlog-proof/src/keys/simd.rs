//! Batch verification with AVX-512, behind the Cargo feature `simd-verifier`.

use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography::{BatchEntry, BatchVerifier};
use commonware_cryptography_curve25519::signing as simd;
use commonware_parallel::Sequential;

use super::{NAMESPACE, SignedDigest};
use crate::random::create_generator;

/// The SIMD verifier works on 8 points at once, so it is the slower one for fewer signatures than this.
const MIN_SIMD_SIGNATURES: usize = 5;

pub(super) fn is_simd_faster(signature_count: usize) -> bool {
    signature_count >= MIN_SIMD_SIGNATURES && has_avx512_ifma()
}

/// With these instructions the SIMD verifier takes a third of the other's time, and without them half as long again.
fn has_avx512_ifma() -> bool {
    cfg_select! {
        target_arch = "x86_64" => is_x86_feature_detected!("avx512ifma"),
        _ => false,
    }
}

pub(super) fn is_simd_batch_valid(signatures: &[SignedDigest]) -> bool {
    let decode = |signed: &SignedDigest| {
        let key = simd::VerifyingKey::decode(Copying(&signed.signer.0[..])).ok()?;
        Some((key, simd::Signature::decode(Copying(&signed.signature.0[..])).ok()?, signed.digest))
    };
    let Some(items) = signatures.iter().map(decode).collect::<Option<Vec<_>>>() else { return false };
    simd::VerifyingKey::verify_batch(
        &mut create_generator(),
        &items,
        |_, (public_key, signature, digest)| BatchEntry {
            namespace: NAMESPACE,
            message: &digest.0,
            public_key,
            signature,
        },
        &Sequential,
    )
}
