# Lying witnesses can date the receipts of a provider with a wrong clock

Status: open. Rank 3. Promises: B6, E1.

**Found by** the independent check, as the remainder of [lying-witnesses-misdate-receipts](lying-witnesses-misdate-receipts.md).

**Symptom.** A provider restarts during a ledger outage, its clock is over 2 s from ledger time, and most of its witnesses report a false time. Its receipts
carry that time until the ledger returns. No write is lost. By reading, two liars also suffice if they confirm the wrong clock, or if they answer a poll before two honest witnesses do.

**Cause.** Every registered provider can be a witness, and registration is free.

**Attempts.** None. A provider does not know which peers have a stake, because the feed's provider record omits it. A signature of the provider is no proof of a shared bucket, since
any receipt contains one. The fix is to put that fact into the feed, and to count only such witnesses.

**Test.** [An expected failure](../../tests/known-bugs/3-protocol/lying-witnesses-outvote-wrong-clock.py).
