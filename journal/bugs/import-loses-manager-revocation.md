# A `manager revoke` just before an import's commit had no effect

Status: fixed. Rank 1. Promises: C9, X10.

**Found by** reading the code, and reproduced with the test below.

**Symptom.** Both commands exit 0, and the new bucket has the revoked manager.

**Cause.** The import copies the delegation before its commit, and the log's fence does not stop a change on the ledger.

**Fix.** After its change, `manager` checks for a fence or a successor, waits for the result, and repeats the change in the successor.

**Failed attempts.** None.

**Cost.** One more ledger query. The SDK's `set_delegation` changes only the bucket that it is given.

**Test.** `manager_that_is_revoked_just_before_the_commit_stays_revoked` failed without the fix.
