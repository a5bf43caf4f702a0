# The owner's devices could not decrypt a blob that a guest appended during an outage

Status: fixed before a release. Rank 4.

**Found by** the reproduction script of an earlier bug, whose precondition failed.

**Symptom.** `read` on the owner's device exited 1 with "no key for entry" until the guest's next write.

**Cause.** Without a fresh checkpoint, a guest sealed the blob's key to itself and to the owner key, whose secret no device has.

**Fix.** A guest asks the ledger for the owner's group key, as a device does.

**Cost.** Up to 0.5 s more for such a blob if the ledger is down too. Then, and after any revocation of a device, only the phrase and the
guest can decrypt it until the guest's next write.

**Test.** `devices::device_decrypts_a_blob_that_a_guest_encrypted_during_an_outage`.
