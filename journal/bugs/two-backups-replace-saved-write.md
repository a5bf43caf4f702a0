# Two restored backups replace a write that the third primary holds

Status: fixed if the third primary anchors the write after its own restart or a failed or delayed anchor, and otherwise open. Rank 1.

**Found by** a model-run check of the argument in [witnessed-primary-has-no-link-to-restarted-peer](witnessed-primary-has-no-link-to-restarted-peer.md).

**Symptom.** A write is saved during a ledger outage. All three primaries stop before the ledger returns. While A is down, B and C start on backups from before the write, which the runbook forbids.
The ledger confirms both disks, and a device that has not seen the write saves another one in its position. The same happened in 2 of 11 runs in which A first anchored the write. In the three others that were examined, B and C lagged behind a round that the ledger knew, and waited.

**Cause.** An anchor carries only its own provider's position, so the ledger knows nothing that the two backups lack. Two primaries and the ledger are a quorum.

**Fix.** Two seconds after its first anchors since a start, or since an anchor that failed or took over 1 s, a provider looks for peers without a link. It posts the stored checkpoint with the latest signature of each, in a `ProveSize` step.
The ledger advances the signers' positions, so it refuses the backup of B or C, and the other one is no quorum.

The first version [missed short outages](short-outage-hides-peer-positions.md).

**What stays open.**

| Case | Reason |
|---|---|
| A has not reached the ledger since the write. | No fix exists. B, C and the ledger are in the state of an execution without that write, in which two primaries and the ledger must save. A second check found no gap in this argument: nothing that A holds has left A. |
| A anchors the write without an outage, and B and C stop within the second before their own anchors. Or A stops within the seconds before its scan ends. | An anchor's root does not show whose signatures it covers. Posting the peers' positions before each anchor costs a verification for each pair of providers and each second, and a list of them in `AnchorRecord` is a new format. |
| A stopped with its vote, and without the checkpoint. | A has then not anchored the write, and no step carries a lone vote. On real processes that were killed right after the append, the write was replaced in 5 of 8 runs, each time in this state. With 1 s before the kill, it was replaced in none of 4. |
| The peer that signed had restarted during the outage. | The audits take another `boot_id` in the position for a restart, and start a recovery period, so only a heartbeat may change it. |

**The guarantee is now narrower.** It said that no rollback replaces a write that an honest primary has anchored or still holds. That rested on `StartupModel`, which has no rounds that the ledger decides, and was false for those.
"Still holds" is impossible there, by the first row. "Has anchored" is possible, but not built, by the second and the last. The page now has one row for each kind of round.

**Cost.** After a start or a ledger outage with new checkpoints, a provider with an absent peer reads each bucket's latest checkpoint once, in the background. That time was not measured.

**Tests.** `ledger_refuses_the_snapshot_of_a_primary_whose_checkpoint_only_its_peer_has_anchored` failed without the fix. Its first version had a large blob before the snapshot, and failed in 10 of 30 overloaded runs. A repeated proposal of that blob probably ended its wait for the position too early. [An expected failure](../../tests/known-bugs/1-protocol/two-backups-replace-saved-write.py) shows the first row.
