# Primaries without a ledger feed refuse a paid write as final

Status: fixed. Rank 4.

**Found by** an independent model-run test. The primaries are cut off from the ledger, and the owner raises the quota with `fund`. `append` then exits 1 and advises paying again.

**Cause.** A client's entry is judged by the last known limits, however old the feed is.

**Failed attempt.** Primaries without a current feed answered `CatchingUp`. An independent model-run test found that worse. In a ledger outage, one file beyond the quota made `sync` exit 4
before it had transferred the others, and `rm` failed in a full vault, because both act on the refusal. The change was undone, and `client_learns_of_an_exceeded_limit_in_a_ledger_outage` keeps it so.

**Fix.** A primary without the ledger cannot know, so the client asks. If the ledger has a higher limit than the refusal names, the append ends as `Unavailable` with the cause `OutdatedLimits`, and keeps its receipts.
If the ledger does not answer in 2 s, the refusal stands, as the failed attempt showed that it must.

**Cost.** One ledger query for each append that a limit refuses, and up to 2 s more in a ledger outage.

**Test.** `tests/known-bugs/fixed/cut-off-primaries-refuse-paid-write.py`, which was an expected failure.
