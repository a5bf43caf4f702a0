# An unauthorized write timed out instead of being refused

Status: fixed. Rank 4.

**Found by** the simulator, in seed 2422 with slow links. It was not reproduced on real processes.

**Symptom.** Beside an equivocating primary, an unauthorized append ended as `Unavailable`, although both honest primaries kept refusing it.

**Cause.** Two refusals are final once each has lasted 1 s. The adversary often kept its peers a round behind, and each `CatchingUp` restarted that second.

**Fix.** `CatchingUp` between two answers of `Unauthorized` no longer restarts it.

**Cost.** None.

**Test.** `slow_link_seeds_that_once_failed_pass`.
