# Changed tests of restored ledger disks

A node now also recognizes [restorations in place](../bugs/ledger-disk-restored-in-place-loses-records.md) and [copies of earlier releases' data](../bugs/ledger-backup-without-commit-file-loses-records.md). No assertion has changed for that.

| Helper | Change | Reason |
|---|---|---|
| `roll_back_volume`, `restore_disk` in `old_disks.rs`, and `volume-rollback-hides-lost-records.py` | They also leave `voter` and `timestamp` without a trace of the copy. | They imitate a volume rollback, which leaves none. A recognized copy would hide the rules that their tests check. |
| `RunningCluster::start` | It recreates a fixture's empty `voter`, and adds an invalid `committed`. | An extracted fixture is a copy, but these tests are of an upgrade in place. The archives are unchanged. |
| The search for plaintext in `end_to_end/access.rs` | It skips `raft/log/timestamp.temporary` if that is absent. | A running node keeps recreating that file. |

Three independent model-run checks found `RunningCluster::start` **weaker**: with its invalid `committed`, no fixture test would notice an upgrade in place that is mistaken for a copy. Only a run with release 0.4's program
covers that, and `crashed_nodes_without_a_commit_file_or_with_renewed_permissions_resume_by_themselves` covers it with current data. The other helpers are as strict.

One assertion about an accepted loss has changed. `only_an_owner_from_before_a_loss_may_have_unlisted_devices` required no notice for a first bucket that follows the loss by 500 ms, which is
[a bug](../bugs/repeated-sign-up-hides-unlisted-devices.md). It is now `*_or_its_next_30_days_*`, and requires the notice after 500 ms and 29 days, and none after 31 days.
