# `put` silently applied rules that it had replaced

Status: fixed. Rank 2. Promises: F1.

**Found by** an independent model-run test of the file commands.

**Symptom.** `put` silently applied rules that it had replaced, with exit code 0.

**Cause.** It applied a stored conflict copy that it never downloads.

**Fix.** It skips those, and reports what only stored rules ignore.

**Cost.** None known.

**Test.** `put_reports_what_only_stored_rules_ignore_until_it_has_replaced_them`. It has not been run without the fix.
