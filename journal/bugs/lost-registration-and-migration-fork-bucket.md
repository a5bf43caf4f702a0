# A repair replaced a lost epoch whose primaries' registrations were lost too

Status: fixed. Rank 1. Found by an independent model-run test of [the fix for other forks](resumption-after-ledger-loss-forks-bucket.md). The code before that fix forked too.

**Symptom.** A bucket moves to three new providers, which save a write and stop, as does one old primary. The ledger is restored from a backup that precedes their registrations. It repaired the bucket from the two other old primaries, and the write was replaced.

**Cause.** The ledger ignores the proof of an activation while one of its primaries is not registered. The old primaries had left the sealed epoch, so they posted its seal in no other step, and confirmed their restoration.

**Fix.** A provider posts the seal after each proof of an activation, whatever the ledger has answered. That has no effect if the epoch was restored. Otherwise no migration opens until it is.

**Cost.** One more transaction for each restored activation. Such a bucket takes no writes until all three new primaries have registered again.

**Test.** [The script of the report](../../tests/known-bugs/fixed/lost-registration-and-migration-fork-bucket.py), which forked in each run without the fix. It now waits for a readable entry in place of 15 s, and repeats `ledger resume`.
