# The repetition of an `append` after a revocation could add a second copy

Status: fixed. Rank 2. Promises: W4.

**Found by** reading, as the cost of [interrupted-append-uses-revoked-key](interrupted-append-uses-revoked-key.md), and reproduced on real processes.

**Symptom.** An `append` reaches one primary and exits 4. That primary is paused, and the owner revokes a key with the other two. The retry exits 1, and says that a primary may still
save the first entry. The user runs it again, and the resumed primary saves the first entry too. No command merges or repeats the write silently.

**Cause.** An entry's identity includes its blob. The second entry needs another key, so no primary recognizes it as a retry.

**Why the device alone cannot fix it.** Take two runs: in one the silent primary has the entry and returns, and in the other it is lost for good. The device sees the same in both if no
receipt has reached it, and nothing withdraws a signed entry. It has three choices:

| Choice | Result |
|---|---|
| Send the first ciphertext | In the second run, it stores bytes under the revoked key after `revoke` has returned, which A5 forbids. |
| Send a new ciphertext | In the first run, the log gets two copies. This was the choice, after one refusal that says so. |
| Wait for the primary | In the second run, those bytes can never be appended. |

**Fix.** The protocol gains what that argument lacks: a writer can [withdraw](../../crates/bucketlog-protocol/README.md#withdrawals) a signed entry. The withdrawal is a blob with the same
writer and write ID and fixed bytes, so its entry ID follows from the first entry's header, and the existing index finds it. `append` saves it, searches the log once more, and
then appends a new ciphertext. It no longer exits 1. No stored format changes. A dispute has the new defense `Withdrawn`, whose finding is that of a revocation.

**Failed attempts.** The first version refused an entry as soon as the log had its withdrawal. In 2 of 15,000 simulator seeds a primary had copied a round up to the withdrawal, and the entry followed in that round.
A withdrawal now counts only below the primary's checkpoint.

**Rejected in design.**

| Option | Reason |
|---|---|
| One entry per writer and write ID, whatever its blob | It needs another key in the store's index. It also changes the result for every program that reuses a write ID. |
| A revocation expires all earlier write IDs, like a collapse horizon | It compares the clocks of two devices, and refuses other writers' appends in flight. |
| The repetition needs `--resend` or `--new` | Neither choice gives both one copy and a key that the revoked member lacks. |
| Refusing while the profile keeps a receipt of the first entry | It covers neither a killed `append` nor a lost receipt. |

**Cost.** The log gets one entry of 22 bytes, which has no plaintext. A blob whose write ID is not the log's newest takes two index lookups instead of one.

**Test.** `append_after_a_revocation_is_saved_once_although_the_first_entry_arrives_later` and
`withdrawal_keeps_a_returning_primary_from_saving_the_entry_and_dismisses_its_dispute`. The simulator withdraws entries too, and five mutations remove one check each. The finder's script is in `tests/known-bugs/fixed`.
