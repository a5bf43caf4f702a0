# A key that was revoked during an import had access to the copy

Status: fixed. Rank 1. Promises: X9, A2.

**Found by** an independent model-run test of imports.

**Symptom.** After Ctrl-C and `revoke`, the guest read and wrote the unfinished bucket.

**Cause.** A policy that matched the grants at the start was copied in active form.

**Fix.** Every policy is copied inactive. Grants take effect only after the [commit
point](recover-selects-abandoned-import.md).

**Failed attempts.** None.

**Cost.** That of the [commit point](recover-selects-abandoned-import.md).

**Test.** `unfinished_import_grants_nothing_and_is_never_selected`. It was not run without the fix; the reproduction
script shows the symptom on d96856e.
