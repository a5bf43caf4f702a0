# An old extra directory without a count or a segment was taken for a new one

Status: fixed. Rank 1. Promises: O7, O8.

**Found by** an independent model-run test of the fix for [old-extra-directory-loses-entries](old-extra-directory-loses-entries.md).

**Symptom.** Three providers started once on such copies from `d96856e`. With the volumes back, the bucket halted.

**Cause.** The check exempted a directory without segments, because a new one got its count only after the store had opened.

**Fix.** A new directory gets the latest count before its `disk-id`, and every directory with a `disk-id` is checked.

**Failed attempts.** None.

**Cost.** A refused start can leave a `start-count` in an empty mount point.

**Test.** `old_extra_directory_is_refused_unchanged_and_its_volume_stays_usable`.

The start counts have since been [replaced](../disk-confirmation.md).
