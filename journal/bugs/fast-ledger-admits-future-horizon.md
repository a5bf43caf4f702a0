# With ledger time over 7 days ahead, one primary can expire future writes

Status: fixed. Rank 3.

**Found by** reading, and reproduced with one shard in the simulator.

**Symptom.** A primary votes for a collapse entry whose horizon is in the future. Writes dated before it would be refused as `Expired`.

**Cause.** `has_premature_horizon` checked only ledger time, which stays ahead for long after an error of the ledger's clocks.

**Fix.** The horizon must be old enough by the voter's own clock too.

**Failed attempts.** None.

**Cost.** A primary whose clock is over 21 hours slow refuses a new collapse entry until the ledger has decided it. With another primary down, that round waits.

**Test.** `collapse_gets_no_vote_unless_the_local_clock_also_shows_its_age` fails without the fix.
