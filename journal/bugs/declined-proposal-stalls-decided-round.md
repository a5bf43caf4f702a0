# A round stalled for seconds when the ledger decided a proposal that a primary had declined

Status: fixed. Rank 4. Found by the simulator, in seed 2422 with slow links, after an unrelated change had altered its trace. It was not reproduced on real processes.

**Symptom.** Beside an equivocating primary, two rounds of about 1 MB took 7 s each on fast links, and a write missed the progress check.

**Cause.** Both honest primaries had overdue entries and proposed. The one with precedence discarded the other's proposal, and the adversary's vote had the ledger decide just that one.
Its sender ignored each `Request` for 6 µs per byte, because a proxy's buffer might still have held the first copy.

**Fix.** A proposer keeps the proposal that it declines, within the limit for early proposals, and handles it if the ledger decides it. That equals a late delivery, so the voting rules are unchanged.

**Cost.** Memory for one further proposal from each peer, during a contested round.

**Test.** `slow_link_seeds_that_once_failed_pass`.
