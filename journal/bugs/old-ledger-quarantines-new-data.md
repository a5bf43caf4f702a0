# `d96856e` took an upgraded ledger log for corrupt

Status: fixed. Rank 1. Promises: U3, L1, L3.

**Found by** an independent model-run test of backup, restore and upgrade.

**Symptom.** After an upgrade, going back to `d96856e` made all five nodes move their files to `corrupt/`. The ledger stayed down
with this release too, and advised `--accept-data-loss`.

**Cause.** Rules version 3 added commands, but the log's `FORMAT_VERSION` stayed 2, so the old program took them for invalid
records.

**Fix.** `FORMAT_VERSION` is the latest rules version. A node writes it to the open segment when it starts, and the old program
refuses the directory.

**Failed attempts.** None.

**Cost.** A node that has started with this release cannot go back, except with an empty `data/`.

**Test.** `an_opened_log_has_a_version_that_releases_with_earlier_rules_refuse`. Without the fix the version stays 2.
