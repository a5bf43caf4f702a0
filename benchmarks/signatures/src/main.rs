//! Prints the microseconds per Ed25519 operation for each library. See `journal/signatures.md`.

use std::hint::black_box;
use std::time::Instant;

use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use bucketlog_proof::keys::is_batch_valid;
use bucketlog_proof::{SignedDigest, SigningKey};
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::scalar::HalfWidthScalar;
use curve25519_dalek::{EdwardsPoint, Scalar};
use ed25519_zebra as zebra;
use graviola::signing::eddsa::{Ed25519SigningKey, Ed25519VerifyingKey};
use sha2::{Digest, Sha512};
use solana_ed25519::ed_sigs as solana;

const SAMPLE_COUNT: usize = 256;
const REPEAT_COUNT: usize = 25;

struct Sample {
    seed: [u8; 32],
    key: [u8; 32],
    message: [u8; 32],
    signature: [u8; 64],
    /// The same key's signature in Bucketlog's format.
    signed: SignedDigest,
}

fn main() {
    let (distinct, repeated) = (generate_samples(SAMPLE_COUNT), generate_samples(1));
    measure_signing(&distinct);
    measure_single_verification(&distinct);
    measure_cached_key_verification(&repeated);
    for (label, samples) in [("distinct keys", &distinct), ("one key", &repeated)] {
        for batch_size in [2, 3, 4, 8, 16, 32, 64, 128, 256] {
            measure_batch_verification(label, samples, batch_size);
        }
    }
}

fn generate_samples(key_count: usize) -> Vec<Sample> {
    let seeds: Vec<[u8; 32]> = (0..key_count).map(|_| rand::random()).collect();
    let sign_message = |seed: &[u8; 32]| {
        let (key, message) = (zebra::SigningKey::from(*seed), rand::random::<[u8; 32]>());
        let (own_key, digest) = (SigningKey::from_seed(seed), bucketlog_proof::Digest(message));
        let signed = SignedDigest { signer: own_key.public_key(), digest, signature: own_key.sign_digest(&digest) };
        Sample { seed: *seed, key: signed.signer.0, message, signature: key.sign(&message).to_bytes(), signed }
    };
    seeds.iter().cycle().take(SAMPLE_COUNT).map(sign_message).collect()
}

/// Prints the minimum over several passes, which excludes preemption on a busy machine.
fn measure_batches<T>(name: &str, samples: &[Sample], batch_size: usize, run: impl Fn(&[Sample]) -> T) {
    let time_pass = |_| {
        let start = Instant::now();
        samples.chunks_exact(batch_size).for_each(|batch| drop(black_box(run(black_box(batch)))));
        start.elapsed().as_secs_f64() * 1e6 / (samples.len() / batch_size * batch_size) as f64
    };
    println!("{name:48}{:6.1}", (0..REPEAT_COUNT).map(time_pass).fold(f64::MAX, f64::min));
}

fn measure_each<T>(name: &str, samples: &[Sample], run: impl Fn(&Sample) -> T) {
    measure_batches(name, samples, 1, |batch| run(&batch[0]));
}

fn measure_signing(samples: &[Sample]) {
    let derive_aws = |sample: &Sample| Ed25519KeyPair::from_seed_unchecked(&sample.seed).unwrap();
    let derive_graviola = |sample: &Sample| Ed25519SigningKey::from_bytes(&sample.seed).unwrap();
    measure_each("derive, aws-lc-rs", samples, |sample| derive_aws(sample).public_key().as_ref()[0]);
    measure_each("derive, graviola", samples, |sample| derive_graviola(sample).public_key().as_bytes());
    measure_each("derive, zebra", samples, |sample| zebra::SigningKey::from(sample.seed));
    let (aws_key, graviola_key) = (derive_aws(&samples[0]), derive_graviola(&samples[0]));
    let zebra_key = zebra::SigningKey::from(samples[0].seed);
    measure_each("sign, aws-lc-rs", samples, |sample| aws_key.sign(&sample.message));
    measure_each("sign, graviola", samples, |sample| graviola_key.sign(&sample.message));
    measure_each("sign, zebra", samples, |sample| zebra_key.sign(&sample.message));
}

fn measure_single_verification(samples: &[Sample]) {
    measure_each("decompress one point, dalek", samples, |sample| CompressedEdwardsY(sample.key).decompress());
    measure_each("verify, aws-lc-rs", samples, |Sample { key, message, signature, .. }| {
        UnparsedPublicKey::new(&ED25519, key).verify(message, signature).unwrap()
    });
    measure_each("verify, graviola", samples, |Sample { key, message, signature, .. }| {
        Ed25519VerifyingKey::from_bytes(key).unwrap().verify(signature, message).unwrap()
    });
    measure_each("verify, zebra", samples, |Sample { key, message, signature, .. }| {
        zebra::VerificationKey::try_from(*key).unwrap().verify(&signature.into(), message).unwrap()
    });
    measure_each("verify, solana", samples, |Sample { key, message, signature, .. }| {
        solana::VerificationKey::try_from(*key).unwrap().verify(&signature.into(), message).unwrap()
    });
}

/// Measures verification with state that is computed once for the single key of `samples`.
fn measure_cached_key_verification(samples: &[Sample]) {
    let zebra_key = zebra::VerificationKey::try_from(samples[0].key).unwrap();
    measure_each("verify, zebra, cached key", samples, |sample| {
        zebra_key.verify(&sample.signature.into(), &sample.message).unwrap()
    });

    // The lower bound with dalek's group operations: caching 2^128 * A halves the number of doublings.
    let low_point = -CompressedEdwardsY(samples[0].key).decompress().unwrap();
    let high_point = low_point * (Scalar::from(u128::MAX) + Scalar::ONE);
    measure_each(
        "verify, dalek group operations, cached key",
        samples,
        |Sample { key, message, signature, .. }| {
            let [r_bytes, s_bytes] = *signature.as_chunks::<32>().0.first_chunk().unwrap();
            let k = Scalar::from_hash(Sha512::new_with_prefix(r_bytes).chain_update(key).chain_update(message));
            let [low, high] = k.as_bytes().as_chunks::<16>().0.first_chunk().unwrap().map(HalfWidthScalar::from_bytes);
            let s = Scalar::from_canonical_bytes(s_bytes).unwrap();
            let r = EdwardsPoint::vartime_triple_scalar_mul_basepoint(&low, &low_point, &high, &high_point, &s);
            assert!((r - CompressedEdwardsY(r_bytes).decompress().unwrap()).is_small_order());
        },
    );
}

fn measure_batch_verification(label: &str, samples: &[Sample], batch_size: usize) {
    measure_batches(&format!("batch of {batch_size}, {label}, Bucketlog"), samples, batch_size, |batch| {
        assert!(is_batch_valid(&batch.iter().map(|sample| sample.signed).collect::<Vec<_>>()));
    });
    measure_batches(&format!("batch of {batch_size}, {label}, zebra"), samples, batch_size, |batch| {
        let mut verifier = zebra::batch::Verifier::new();
        batch.iter().for_each(|sample| verifier.queue((sample.key.into(), sample.signature.into(), &sample.message)));
        verifier.verify(rand::rng()).unwrap()
    });
    measure_batches(&format!("batch of {batch_size}, {label}, solana"), samples, batch_size, |batch| {
        let mut verifier = solana::batch::Verifier::new();
        batch.iter().for_each(|sample| verifier.queue((sample.key.into(), sample.signature.into(), &sample.message)));
        verifier.verify().unwrap()
    });
}
