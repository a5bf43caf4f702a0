# A guest on one network decrypted the owner's bucket on another

Status: fixed. Rank 1. Promises: A8, A7.

**Found by** an independent model-run test of the clients.

**Symptom.** With its own `bucket.json` and the other bucket's archive, the guest read a file.

**Cause.** The data key does not depend on the network, and it encrypted every bucket that was not shared.

**Fix.** Files and appended blobs no longer use the data key. An unshared bucket uses an owner key, derived from the
phrase, the network and the bucket, which no invitation carries. One metadata entry holds it, for imports to other
networks.

**Failed attempts.** Rejected: adding the network to the data key, which makes stored data unreadable; and a random
first key, with which one lost entry would make all files unreadable.

**Cost.** One key entry before the first file and after each grant, and a few hundred bytes per appended blob, which
`BlobCipher` no longer decrypts. Earlier ciphertext stays exposed, as does what an application encrypts with
`BlobCipher`.

**Test.** `keys::data_key_decrypts_nothing_in_a_bucket_that_never_granted_its_holder`.
