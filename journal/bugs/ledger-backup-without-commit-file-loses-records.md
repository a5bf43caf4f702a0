# A restored ledger backup from before the upgrade was not recognized as a copy

Status: fixed, except for [two restorations in place](checksum-restore-in-place-loses-records.md). Rank 1. Found by an independent model-run test.

**Symptom.** Every node gets a backup that was made under release 0.4. The ledger started by itself without the later records, and recorded no loss.

**Cause.** Such a backup has no `raft/log/committed`, which [the detection of copies](restored-ledger-disks-lose-records.md) reads. Neither has a current disk at its upgrade.

**Fix.** Each of these findings makes the disk a copy:

| Finding | Reveals | Why an original lacks it |
|---|---|---|
| Without a commit file, the oldest segment was created after the latest command's time | Any restoration into new files | A segment precedes its entries. Their times are the median of the nodes' clocks, so skew cannot affect a majority. |
| [`voter` was rewritten](ledger-disk-restored-in-place-loses-records.md) | A restoration over the files, or with their times | Release 0.4 also recreates it at each start. |
| A segment of version 4 or lower, beside a commit file with an entry | A restoration into an upgraded directory | A node raises the version before it applies anything. |

A segment whose creation follows its modification was the first idea. It misses `cp -r`.

**Limit.** The first finding misses a backup that is younger than the lead of ledger time over the node's clock, and one from before the ledger's first tick. That matters only if the restoration also drops the files' times.

**Cost.** A directory of 0.4 that is copied as a part of the upgrade now counts as a copy too. [The tests of stored formats](../test-changes/ledger-restorations.md) hide their extraction.

**Tests.** `log_that_is_newer_than_its_entries_is_a_copy_only_without_a_commit_file`, `log_of_an_earlier_release_beside_a_commit_file_is_a_copy`, and
[the original script](../../tests/known-bugs/fixed/ledger-backup-without-commit-file-loses-records.py), which fails without the fix. `crashed_nodes_without_a_commit_file_or_with_renewed_permissions_resume_by_themselves` checks for false alarms.
With the real 0.4, nine ways to restore a stopped node's backup each made the node wait. An upgrade after a crash, after `chown -R`, or of a directory that had moved and committed a tick since did not.
