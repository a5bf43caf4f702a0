//! A stranger's TLS certificate: arbitrary bytes, and a well-formed certificate with an arbitrary identity extension.

#![no_main]

use std::sync::LazyLock;

use bucketlog_fuzz::NETWORK;
use bucketlog_proof::{DirectVerifier, SignatureVerifier};
use bucketlog_rpc::{IDENTITY_EXTENSION_OID, parse_binding};
use rcgen::{CertificateParams, CustomExtension, KeyPair};

static KEY_PAIR: LazyLock<KeyPair> = LazyLock::new(|| KeyPair::generate().unwrap());

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let mut parameters = CertificateParams::default();
    parameters.custom_extensions.push(CustomExtension::from_oid_content(&IDENTITY_EXTENSION_OID, bytes.to_vec()));
    let well_formed = parameters.self_signed(&*KEY_PAIR).unwrap().der().to_vec();
    let mut damaged = well_formed.clone();
    for &[low, high, mask] in bytes.as_chunks().0.iter().take(4) {
        damaged[usize::from(u16::from_le_bytes([low, high])) % well_formed.len()] ^= mask;
    }
    for certificate in [bytes, &well_formed, &damaged] {
        let binding = parse_binding(certificate, &NETWORK);
        assert!(!binding.is_ok_and(|binding| DirectVerifier.verify_signature(&binding).is_ok()));
    }
});
