# A partitioned provider with a slow clock backdates its receipts

Status: open. Rank 3. Promises: E7, E11.

**Found by** an independent model-run test of [the fix that caused it](outage-post-dates-receipts.md).

**Symptom.** The primaries' clocks are 60 s slow, and no provider reaches the running ledger for 42 s. An append times out after its receipt, and is
saved within 10 s. `dispute` writes evidence of a late save. The verdict has the exemption `peer_offline`, and no fine or sanction.

**Cause.** After a failed reading, `get_receipt_time_ms` stays at the last one while the local clock is behind it. Ledger time runs meanwhile.

**Attempts.** None was built. The provider sees the same readings, clock and silence as in an outage while ledger time is ahead, in which it must stop.
Undoing the fix would restore that bug, which is worse: a late save yields no evidence, whereas a verdict on a late save always has an exemption. Telling the cases
apart needs a reading that states whether ledger time is ahead, which is a new message.

**Test.** [An expected failure](../../tests/known-bugs/3-rules/partition-backdates-receipts.py).
