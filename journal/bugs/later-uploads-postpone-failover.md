# A primary could hold an uploaded append while it received later ones

Status: fixed. Rank 3. Promises: W5.

**Found by** seed 18726 of the simulator's `--slow-links`.

**Symptom.** An append of 1 MiB to a withholding primary was neither repeated nor timed out for 44 s.

**Cause.** Shorter uploads can overtake a long one, so up to four times the queued bytes count as its progress. They still counted after its last chunk.

**Fix.** Once a request is written completely, only the chunks written by then count.

**Failed attempts.** None.

**Cost.** An upload that waits long at its primary is repeated at another while later uploads still use the link. Not run on real processes.

**Test.** `later_uploads_do_not_postpone_the_failover_of_a_complete_one`, and the seed.
