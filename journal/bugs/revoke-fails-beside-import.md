# `revoke` and `grant` exited 1 if an import committed while they ran

Status: fixed. Rank 4. Promises: X10, P1.

**Found by** an independent model-run test of the clients.

**Symptom.** The key kept its access, or no invitation was printed.

**Cause.** They followed a successor only while opening the session.

**Fix.** The whole command is repeated in the successor. `revoke` and `grants` also read the grants behind a fence.

**Failed attempts.** None.

**Cost.** None.

**Test.** `grant_continues_in_a_successor_that_is_committed_while_it_runs` failed without the fix. CI runs
[the finder's script](../../tests/known-bugs/fixed/revoke-fails-beside-import.py), which covers `revoke`.
