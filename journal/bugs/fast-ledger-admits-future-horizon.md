# With ledger time over 7 days ahead, one primary can expire future writes

Status: fixed. Rank 3.

**Found by** reading, and reproduced with one shard in the simulator.

**Symptom.** A primary votes for a collapse entry whose horizon is in the future. Writes dated before it would be refused as `Expired`.

**Cause.** `has_premature_horizon` checked only ledger time, which stays ahead for long after an error of the ledger's clocks.

**Fix.** The horizon must be old enough by the voter's own clock too.

**Failed attempts.** The first fix had no tolerance of its own, and every voter checked its clock. 9 of the first 4,000 seeds of `--collapses` then failed with `no progress`, which no test ran. They had two causes:

- A Byzantine proposer chose a horizon that one honest clock accepted and the other did not. The round waited for the slower clock, also with the default settings.
  The proposer's and the other follower's votes now replace the check, as the ledger's decision does.
- The proposer's margin is an eighth of the retention, and the simulator's retention is at most 2 s while its clocks are an hour off. The local clock now gets two hours with any retention.

**Cost.** A primary whose clock is over 23 hours slow refuses a new collapse entry until both others have voted for it, or the ledger has decided it. With another primary down, that round waits.

**Test.** `collapse_gets_no_vote_unless_the_local_clock_also_shows_its_age` fails without the fix.
