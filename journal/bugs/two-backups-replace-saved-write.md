# Two restored backups replace a write that the third primary holds

Status: open, with no possible fix. Rank 1.

**Found by** a model-run check of the argument in [witnessed-primary-has-no-link-to-restarted-peer](witnessed-primary-has-no-link-to-restarted-peer.md).

**Symptom.** A write is saved during a ledger outage. All three primaries stop before the ledger returns. While A is down, B and C start on backups from before the write, which the runbook forbids.
The ledger confirms both disks, and a device that has not seen the write saves another one in its position. The same happened in 2 of 11 runs in which A first anchored the write. In the three others that were examined, B and C lagged behind a round that the ledger knew, and waited.

**Cause.** An anchor carries only its own provider's position, so the ledger knows nothing that the two backups lack. Two primaries and the ledger are a quorum.
The guarantee that no rollback replaces a write that an honest primary has anchored or still holds rests on `StartupModel`, which has no rounds that the ledger decides.

**Why no fix exists.** B, C and the ledger are in the state of an execution without that write, in which two primaries and the ledger must save.
The guarantee does hold while A is reachable, and for a write that two honest primaries have anchored.

**Not built.** A could post its peers' latest signed positions with each anchor. That would cover only the writes that A anchors before B and C start, and the ledger would verify a signature for each pair of providers and each anchor.

**Test.** [An expected failure](../../tests/known-bugs/1-protocol/two-backups-replace-saved-write.py).
