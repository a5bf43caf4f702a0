//! Signs with AWS-LC, which is faster but does not build for WebAssembly. Both libraries give the same signatures.

use crate::{PublicKey, Signature};

cfg_select! {
    target_family = "wasm" => {
        pub(super) type KeyPair = ed25519_zebra::SigningKey;

        pub(super) fn derive_key_pair(seed: &[u8; 32]) -> (KeyPair, PublicKey) {
            let pair = KeyPair::from(*seed);
            let public_key = PublicKey(pair.verification_key().into());
            (pair, public_key)
        }

        pub(super) fn sign_message(pair: &KeyPair, message: &[u8]) -> Signature {
            Signature(pair.sign(message).to_bytes())
        }
    }
    _ => {
        pub(super) type KeyPair = aws_lc_rs::signature::Ed25519KeyPair;

        pub(super) fn derive_key_pair(seed: &[u8; 32]) -> (KeyPair, PublicKey) {
            let pair = KeyPair::from_seed_unchecked(seed).expect("every 32-byte seed is valid");
            let public_key = aws_lc_rs::signature::KeyPair::public_key(&pair).as_ref().try_into();
            (pair, PublicKey(public_key.expect("a public key has 32 bytes")))
        }

        pub(super) fn sign_message(pair: &KeyPair, message: &[u8]) -> Signature {
            Signature(pair.sign(message).as_ref().try_into().expect("a signature has 64 bytes"))
        }
    }
}
