# Feeds skip new records after `ledger resume --accept-data-loss`

Status: open. Rank 3. Promises: L4, L6, W5.

**Found by** an independent model-run test of the ledger nodes.

**Symptom.** After the ledger resumes with a shorter history, providers skip as many new records as were lost. A bucket created
then is paid for, but its appends exit 4, also after provider restarts.

**Cause.** A feed cursor is a plain history index, which now exceeds the history's size. `read_recent_feed` and `read_feed` report
it as current, and `Feed::receive_batch` never moves back.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/3-ledger/feed-skips-records-after-accepted-loss.py).
