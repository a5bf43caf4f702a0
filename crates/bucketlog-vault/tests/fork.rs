//! A forked process must not repeat its parent's secrets. This binary has one test, so no other thread holds a lock.

use std::io::{Read, Write};

use bucketlog_client::generate_write_id;
use bucketlog_proof::{NetworkId, SigningKey, decode, encode};
use bucketlog_vault::{BlobCipher, Invitation, Keys, RecoveryPhrase};

fn generate_secrets(keys: &Keys) -> Vec<(String, Vec<u8>)> {
    let invitation = Invitation::create(keys, 0, &NetworkId([1; 32]), keys.signing_key().public_key()).unwrap();
    let secrets = [
        ("blob", BlobCipher::new(&keys.derive_owner_access()).encrypt_blob(b"note").unwrap()),
        ("invitation", encode(&invitation)),
        ("phrase", RecoveryPhrase::generate().expose_words().into_bytes()),
        ("signing key", SigningKey::generate().public_key().0.to_vec()),
        ("write ID", generate_write_id().0[11..].to_vec()),
    ];
    secrets.map(|(name, bytes)| (name.to_owned(), bytes)).to_vec()
}

#[test]
#[allow(unsafe_code, reason = "the standard library has no fork")]
fn parent_and_child_generate_different_secrets() {
    let keys = Keys::derive(&RecoveryPhrase::generate());
    generate_secrets(&keys);
    let (mut reader, mut writer) = std::io::pipe().unwrap();
    // SAFETY: the only other thread waits for this one, and holds no lock that the child needs.
    let child_id = unsafe { libc::fork() };
    assert!(child_id >= 0);
    let secrets = generate_secrets(&keys);
    if child_id == 0 {
        let result = writer.write_all(&encode(&secrets));
        // SAFETY: `_exit` has no preconditions.
        unsafe { libc::_exit(result.is_err().into()) }
    }
    drop(writer);
    let mut bytes = Vec::new();
    reader.read_to_end(&mut bytes).unwrap();
    let child_secrets: Vec<(String, Vec<u8>)> = decode(&bytes).unwrap();
    let repeated: Vec<_> =
        secrets.iter().filter(|secret| child_secrets.contains(secret)).map(|(name, _)| name).collect();
    assert!(repeated.is_empty(), "{repeated:?}");
}
