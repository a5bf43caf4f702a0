# No client's audit got evidence against a provider that many peers were challenging

Status: fixed. Rank 2. Promises: B7, E17.

**Found by** the [benchmark of audits](../conclusive-audits.md#measurements) with 60 providers.

**Symptom.** Every audit that found a dropped blob ended with "challenge is still open after 90s".

**Cause.** Each peer may run one challenge beside the queue, but those counted against the queue's 16 slots. The peers' further challenges also filled the queue.

**Fix.** From version 4 of the rules they do not count. A peer opens only one challenge against a provider that has a queued one, or 8 open ones.

**Test.** `challenges_that_skip_the_queue_take_none_of_its_slots`. Only the benchmark covers the peers' limit.
