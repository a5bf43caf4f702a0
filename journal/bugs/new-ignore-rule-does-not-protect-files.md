# A rule that arrived in the same pass protected nothing

Status: fixed. Rank 1. Promises: F11.

**Found by** an independent model-run test of the file commands.

**Symptom.** Ignored files were removed and downloaded.

**Cause.** The scan read only local rules.

**Fix.** Stored rules apply too, and a pass starts over if they change during its upload.

**Cost.** Changed ignore files are fetched before the scan.

**Test.** `stored_rule_applies_before_it_is_downloaded`, which fails without the fix.
