# After an accepted ledger loss, a new device could not find a migrated bucket

Status: fixed. Rank 3.

**Found by** an independent model-run test.

**Symptom.** The ledger loses a migration, and no provider has its proof. `init --recover` exited 0 with a warning, and `get` exited 4, because the ledger listed the former primaries.

**Cause.** A restoration needed the ledger's proof from `lookups/`. That directory is a cache, and is filled only after the activation, at 100 buckets a second, while a repair moves up to 400.

**Fix.** A provider stores each activation in `activations/` before its feed cursor passes the record, which needs no further call. After a loss, it reports those that the ledger lacks and of which it has no proof.
The ledger restores one on equal reports of two primaries of the sealed epoch, of which one is honest. It counts reports only for 7 days after an accepted loss, so that two colluding primaries cannot otherwise move a bucket.

**Rejected.** Fetching the proof before the feed applies the activation would lengthen every migration's write pause, and delay the decisions behind it. Reports of the new primaries show no authority, because anyone can register three providers.

**Cost.** One unsynced file of about 1 KB for each moved bucket and provider, and one step and one table in version 5 of the rules. Nothing is restored if two former primaries are gone, or lost power before the file was written back.

**Test.** `activation_without_a_proof_is_restored_on_equal_reports_of_two_former_primaries` and the test after it cover the ledger. [The script](../../tests/known-bugs/fixed/known-ledger-loss-lists-former-primaries.py), which
showed the bug, covers the providers.
