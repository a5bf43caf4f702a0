# A dangling link as the ignore file blocked `sync`

Status: fixed. Rank 3. Promises: F14, F2.

**Found by** an independent model-run test of the file commands.

**Symptom.** The repeat of a killed first `sync` failed forever.

**Cause.** The link was installed before its target.

**Fix.** The stored target supplies the rules until it is downloaded.

**Cost.** None known.

**Test.** `dangling_link_uses_the_stored_rules_until_its_target_is_downloaded`, which fails without the fix.
