//! Values computed from `crates/bucketlog-vault-core/README.md` with Python's `cryptography` package. A change here loses users' data.

use bucketlog_vault::{BlobCipher, Keys};

const OWNER: &str = "5586a82d487d8c71b797e8d3a315c6b1c5f0e8e7e82b96ed1966c82dbe23ccd0";
const BUCKET: &str = "bb062cc672dc90765f748e4f764c2edfd62a66ec12778e102b79983e4bb8510d";
const BLOB: &str =
    "01000102030405060708090a0b0c0d0e0f101112131415161718191a1b1c1d1e1ff99c94ce27e4972a06933dc2a6690af21151ba7e04";

#[test]
fn version_1_keys_and_blob_are_stable() {
    let access = Keys::derive(&("abandon ".repeat(23) + "art").parse().unwrap()).derive_owner_access();
    assert_eq!(access.owner.to_string(), OWNER);
    assert_eq!(access.bucket().to_string(), BUCKET);
    assert_eq!(BlobCipher::new(&access).decrypt_blob(&hex::decode(BLOB).unwrap()).unwrap(), b"hello");
}
