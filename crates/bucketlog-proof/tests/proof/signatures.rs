//! All verifiers must accept exactly the same signatures, or honest nodes would disagree.

use bucketlog_proof::keys::{encode_message, is_batch_valid};
use bucketlog_proof::mmr::hash_leaf;
use bucketlog_proof::{
    CachingVerifier, Digest, DirectVerifier, PublicKey, Signature, SignatureVerifier, SignedDigest, SigningKey,
};
use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::{EdwardsPoint, Scalar};
use sha2::{Digest as _, Sha512};

const DIGEST: Digest = Digest([7; 32]);

fn sign_valid(index: usize) -> SignedDigest {
    let (key, digest) = (SigningKey::from_seed(&[index as u8; 32]), hash_leaf(&index.to_le_bytes()));
    SignedDigest { signer: key.public_key(), digest, signature: key.sign_digest(&digest) }
}

/// Signs with the given encodings of the key and of `R`, whose prime-order parts are `secret * B` and `nonce * B`.
fn sign_raw((secret, key): (Scalar, [u8; 32]), (nonce, r): (Scalar, [u8; 32])) -> SignedDigest {
    let challenge =
        Scalar::from_hash(Sha512::new_with_prefix(r).chain_update(key).chain_update(encode_message(&DIGEST)));
    let signature = Signature([r, (nonce + challenge * secret).to_bytes()].concat().try_into().unwrap());
    SignedDigest { signer: PublicKey(key), digest: DIGEST, signature }
}

fn encode_point(scalar: u64, torsion_index: usize) -> (Scalar, [u8; 32]) {
    let scalar = Scalar::from(scalar);
    (scalar, (EdwardsPoint::mul_base(&scalar) + EIGHT_TORSION[torsion_index]).compress().0)
}

/// Returns ZIP-215's 14 encodings of the 8 points of small order.
fn list_small_order_encodings() -> Vec<[u8; 32]> {
    let mut encodings: Vec<[u8; 32]> = EIGHT_TORSION.iter().map(|point| point.compress().0).collect();
    // The non-canonical y coordinates are 2^255 - 19 to 2^255 - 1.
    encodings
        .extend((0xed..=0xff).map(|low_byte| std::array::from_fn(|index| if index == 0 { low_byte } else { 0xff })));
    for mut encoding in encodings.clone() {
        encoding[31] ^= 0x80;
        encodings.push(encoding);
    }
    encodings.retain(|encoding| CompressedEdwardsY(*encoding).decompress().is_some_and(|point| point.is_small_order()));
    encodings.sort_unstable();
    encodings.dedup();
    assert_eq!(encodings.len(), 14);
    encodings
}

fn add_group_order(signature: &mut Signature) {
    // Adds the group order, as (order - 1) + 1.
    let mut carry = 1;
    for (byte, addend) in signature.0[32..].iter_mut().zip((-Scalar::ONE).to_bytes()) {
        carry += u16::from(*byte) + u16::from(addend);
        (*byte, carry) = (carry as u8, carry >> 8);
    }
}

fn assert_validity(signed: SignedDigest, is_valid: bool) {
    assert_eq!(DirectVerifier.verify_signature(&signed).is_ok(), is_valid, "{signed:#?}");
    assert_eq!(is_batch_valid(&[signed; 2]), is_valid, "{signed:#?}");
    // The size selects the library and its algorithm.
    for other_count in [0, 1, 4, 7, 8, 100, 255] {
        let mut batch: Vec<SignedDigest> = (0..other_count).map(sign_valid).collect();
        batch.insert(other_count / 2, signed);
        assert_eq!(is_batch_valid(&batch), is_valid, "{signed:#?} with {other_count} others");
        let verifier = CachingVerifier::new(1024).with_key_cache(16);
        verifier.preload_signatures(&mut batch.clone());
        for member in batch.iter().chain([&signed]) {
            assert_eq!(verifier.verify_signature(member).is_ok(), is_valid || *member != signed, "{member:#?}");
        }
    }
}

#[test]
fn signatures_equal_those_of_another_library() {
    for seed in 0..20 {
        let (key, oracle) = (SigningKey::from_seed(&[seed; 32]), ed25519_zebra::SigningKey::from([seed; 32]));
        assert_eq!(key.public_key().0, <[u8; 32]>::from(oracle.verification_key()));
        assert_eq!(key.sign_digest(&DIGEST).0, oracle.sign(&[&b"\x09bucketlog"[..], &DIGEST.0].concat()).to_bytes());
    }
}

#[test]
fn small_order_keys_are_rejected() {
    for key in list_small_order_encodings() {
        let signed = sign_raw((Scalar::ZERO, key), encode_point(5, 0));
        let library_key = ed25519_zebra::VerificationKey::try_from(key).unwrap();
        assert!(
            library_key.verify(&signed.signature.0.into(), &encode_message(&DIGEST)).is_ok(),
            "ZIP-215 alone accepts it"
        );
        assert_validity(signed, false);
    }
}

#[test]
fn mixed_order_points_are_accepted() {
    for (key_torsion, nonce_torsion) in (0..8).flat_map(|first| (0..8).map(move |second| (first, second))) {
        assert_validity(sign_raw(encode_point(3, key_torsion), encode_point(5, nonce_torsion)), true);
    }
}

#[test]
fn small_order_and_non_canonical_nonce_points_are_accepted() {
    for r in list_small_order_encodings() {
        assert_validity(sign_raw(encode_point(3, 0), (Scalar::ZERO, r)), true);
    }
}

#[test]
fn non_canonical_scalar_is_rejected() {
    let mut signed = sign_valid(200);
    add_group_order(&mut signed.signature);
    assert_validity(signed, false);
}

#[test]
fn points_outside_the_curve_are_rejected() {
    let encoding = Scalar::from(2u8).to_bytes();
    assert_eq!(CompressedEdwardsY(encoding).decompress(), None);
    assert_validity(sign_raw((Scalar::ONE, encoding), encode_point(5, 0)), false);
    assert_validity(sign_raw(encode_point(3, 0), (Scalar::ONE, encoding)), false);
}

#[test]
fn errors_that_cancel_in_an_unweighted_sum_are_rejected() {
    let sign_with_nonces = |actual, claimed| sign_raw(encode_point(3, 0), (actual, encode_point(claimed, 0).1));
    let forged = [sign_with_nonces(Scalar::from(5u8), 6), sign_with_nonces(Scalar::from(6u8), 5)];
    assert!(!is_batch_valid(&forged));
    assert!(!is_batch_valid(&[&forged[..], &[1, 2, 3].map(sign_valid)].concat()));
}

#[test]
fn flipped_bit_is_rejected_at_each_batch_index() {
    let valid: Vec<SignedDigest> = (0..19).map(sign_valid).collect();
    assert!(is_batch_valid(&valid));
    for bit in 0..128 * 8 {
        let mut batch = valid.clone();
        let SignedDigest { signer, digest, signature } = &mut batch[bit % valid.len()];
        *signer.0.iter_mut().chain(&mut digest.0).chain(&mut signature.0).nth(bit / 8).unwrap() ^= 1 << (bit % 8);
        assert!(!is_batch_valid(&batch), "bit {bit}");
    }
}

/// Both batch verifiers merge the terms of one signer.
#[test]
fn swapped_signatures_of_one_signer_are_rejected() {
    let key = SigningKey::from_seed(&[1; 32]);
    let sign_digest = |digest| SignedDigest { signer: key.public_key(), digest, signature: key.sign_digest(&digest) };
    for length in 2..=33 {
        let valid: Vec<SignedDigest> = (0..length).map(|index| sign_digest(Digest([index; 32]))).collect();
        assert!(is_batch_valid(&valid));
        for index in 1..valid.len() {
            let mut batch = valid.clone();
            (batch[0].signature, batch[index].signature) = (valid[index].signature, valid[0].signature);
            assert!(!is_batch_valid(&batch), "index {index} of {length}");
        }
    }
}

#[test]
fn cached_signature_does_not_validate_another_digest_or_signer() {
    let (verifier, signed) = (CachingVerifier::new(1024), sign_valid(1));
    assert_eq!(verifier.verify_signature(&signed), Ok(()));
    assert!(verifier.verify_signature(&SignedDigest { digest: DIGEST, ..signed }).is_err());
    assert!(verifier.verify_signature(&SignedDigest { signer: sign_valid(2).signer, ..signed }).is_err());
}

/// `examples/test_verify_file.py` checks the Python verifier against the same file.
#[test]
fn stored_edge_cases_have_the_stated_validity() {
    let mut points: Vec<_> = (0..8).map(|torsion_index| encode_point(3, torsion_index)).collect();
    points.extend(list_small_order_encodings().into_iter().map(|encoding| (Scalar::ZERO, encoding)));
    points.push((Scalar::ONE, Scalar::from(2u8).to_bytes()));
    let mut text = String::new();
    for point in points {
        let signed = sign_raw(point, encode_point(5, 1));
        let (mut altered, mut unreduced) = (signed, signed);
        altered.signature.0[32] ^= 1;
        add_group_order(&mut unreduced.signature);
        for case in [
            sign_raw(point, encode_point(5, 0)),
            sign_raw(encode_point(5, 0), point),
            sign_raw(point, point),
            signed,
            altered,
            unreduced,
        ] {
            let is_valid = DirectVerifier.verify_signature(&case).is_ok();
            text += &format!("{} {} {is_valid}\n", case.signer, hex::encode(case.signature.0));
        }
    }
    assert_eq!(text, include_str!("../data/signatures.txt"));
}
