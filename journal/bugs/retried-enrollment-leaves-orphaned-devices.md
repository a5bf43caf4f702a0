# Each failed `enroll_device` left a device

An independent model-run test found this. Two calls failed in an outage, and the owner then had three devices, of which the working one lacked the shared folders.

**Cause.** Each call generated a key, and only an owner's sole device was [admitted to the folders](first-paired-device-lacks-shared-folders.md).

**Fix.** The key is derived from the phrase and a nonce, which stays in the store until the call succeeds or the ledger rejects the key.

**Cost.** An enrollment makes two more durable writes to the local store. That was not measured.

**Test.** `profiles::repeated_enrollment_adds_one_device_with_every_folder`.
