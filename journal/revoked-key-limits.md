# What no revocation can take from a key

[Keys and access](../docs/reference/access.md) lists these abilities of a revoked device. Each was examined as a possible bug.

| Ability | Result |
|---|---|
| It decrypts ciphertext from before its revocation. | No fix exists. It has held both the key and the ciphertext, and can keep the plaintext. |
| It decrypts blobs of `BlobCipher`. | That type is a fixed key without access to the log, so it cannot learn of a revocation. `Vault::encrypt_blob` replaces it, and only the demo writes with it. |
| It decrypts autosaves of the next 2 s. | Not since a revocation waits for the policy lease before it returns. The device model checks every entry from the log's size at that return. |
| It forges an archive's unconfirmed entries. | [`import` omits them](bugs/known-revoked-device-extends-archive.md) while any copy of the bucket can be read. |
| It forges such entries, or a whole archive, for an offline reader. | No fix exists. The device can compute after its revocation whatever it could before, and the reader has only the archive and the phrase, neither of which shows the revocation. `verify` and `import --source-network` [check the genesis file](bugs/import-ignores-source-network.md). |

The documentation states the limit of `BlobCipher` in [its crate](../crates/bucketlog-vault-core/README.md#limits). The key is derived from the phrase and never changes, so no revocation can take it back.
