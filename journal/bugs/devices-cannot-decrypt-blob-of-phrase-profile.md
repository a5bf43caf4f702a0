# An owner's devices cannot decrypt a blob that a profile with the phrase appended during an outage

Status: fixed. Rank 4. Found by an independent model-run test.

**Class:** other broken promise.

**Trigger:** an ordinary fault. One profile stores the phrase, as after an upgrade from 0.3, and another has a device key. The bucket has no grants. Two primaries pause for 5 s during the first profile's `append`.

**Got:** `append` exits 0. The device's `read` exits 1, "this profile has no key for entry 1", also after further appends by both. A third device's enrollment followed by a `put` shared the key.

**Expected:** the blob is sealed to the group key, or `append` writes a key entry once it is saved.

**Cause:** `Vault::encrypt_blob` (bucketlog-files) omits the group key if `has_owner_secret()`. `share_blob_keys` then returns early if `is_initial && !is_device()`, as if such a bucket had no other reader.

**Same mistake:** known-private-blob-unreadable, which was fixed for granted keys. By reading, `append --use-phrase` takes the same path.

**Repeats:** 3 of 3, and 2 of 2 with an append that exits 4. The control passes, and so do 2 of 2 of the latter with a device as the writer.

**Fix:** the phrase seals the blob to the group key like a device, and writes a key entry unless the ledger states that the owner has never had a device.

**Cost:** two ledger queries of up to 0.5 s each for an append in an outage, and one more entry if the owner has devices or the ledger is down.

**Test** `tests/known-bugs/fixed/devices-cannot-decrypt-blob-of-phrase-profile.py`, which was the expected failure.
