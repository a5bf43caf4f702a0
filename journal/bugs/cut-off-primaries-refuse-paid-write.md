# Primaries without a ledger feed refuse a paid write as final

Status: open. Rank 4.

**Found by** an independent model-run test. The primaries are cut off from the ledger, and the owner raises the quota with `fund`. `append` then exits 1 and advises paying again.

**Cause.** A client's entry is judged by the last known limits, however old the feed is.

**Failed attempt.** Primaries without a current feed answered `CatchingUp`. An independent model-run test found that worse. In a ledger outage, one file beyond the quota made `sync` exit 4
before it had transferred the others, and `rm` failed in a full vault, because both act on the refusal. The change was undone, and `client_learns_of_an_exceeded_limit_in_a_ledger_outage` keeps it so.

**Not tried.** The client could compare the refused quota with the ledger's, when it can reach the ledger.

**Test.** `tests/known-bugs/4-market/cut-off-primaries-refuse-paid-write.py`, an expected failure.
