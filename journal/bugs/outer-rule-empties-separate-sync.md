# An outer rule `photos/*` silently emptied a separate transfer

Status: fixed. Rank 2. Promises: F1, F7.

**Found by** an independent model-run test of the file commands.

**Symptom.** An outer rule `photos/*` silently emptied a separate transfer, with exit code 0.

**Cause.** Outer rules were dropped only if they matched the target itself.

**Fix.** So are those for all its children, and other omissions are reported.

**Cost.** None known.

**Test.** `outer_rule_for_a_whole_directory_does_not_apply_to_its_own_transfer`. It has not been run without the fix.
