# `manager revoke` missed a folder whose import was about to commit

**Found by** an independent model-run test.

**Symptom.** Both commands exited 0, and the folder's new bucket had the revoked manager.

**Cause.** The command checked only the vault for a concurrent commit.

**Fix.** After its change, the command lists the folders again, waits for their fences, and repeats the change in each bucket that it has missed.

**Cost.** The command lists the folders again, and waits while one of them is fenced. That was not measured.

**Test.** `manager_and_fund_reach_a_folder_that_is_shared_or_imported_while_they_run`.
