# The repetition of an `append` after a revocation can add a second copy

Status: open. Rank 2. Promises: W4.

**Found by** reading, as the cost of [interrupted-append-uses-revoked-key](interrupted-append-uses-revoked-key.md), and reproduced on real processes.

**Symptom.** An `append` reaches one primary and exits 4. That primary is paused, and the owner revokes a key with the other two. The retry exits 1, and says that a primary may still
save the first entry. The user runs it again, and the resumed primary saves the first entry too. No command merges or repeats the write silently.

**Cause.** An entry's identity includes its blob. The second entry needs another key, so no primary recognizes it as a retry.

**Fix.** No change of the device can fix it. Take two runs: in one the silent primary has the entry and returns, and in the other it is lost for good. The device sees the same in both if no
receipt has reached it, and nothing withdraws a signed entry. It has three choices:

| Choice | Result |
|---|---|
| Send the first ciphertext | In the second run, it stores bytes under the revoked key after `revoke` has returned, which A5 forbids. |
| Send a new ciphertext | In the first run, the log gets two copies. This is the choice, after one refusal that says so. |
| Wait for the primary | In the second run, those bytes can never be appended. |

A change of the protocol could fix it, and was not built. Primaries would save one entry per writer and write ID, whatever its blob. That changes the store's index of
entry IDs, and disputes would need a new exemption for the receipt of the entry that loses.

**Failed attempts.** Rejected in design: refusing for as long as the profile keeps a receipt of the first entry. It covers neither a killed `append` nor a lost receipt.

**Test.** [An expected failure](../../tests/known-bugs/2-client/append-after-revocation-is-saved-twice.py).
