# Feeds skip new records after `ledger resume --accept-data-loss`

Status: fixed. Rank 3. Promises: L4, L6, W5.

**Found by** an independent model-run test of the ledger nodes.

**Symptom.** After the ledger resumes with a shorter history, providers skip as many new records as were lost. A bucket created
then is paid for, but its appends exit 4, also after provider restarts.

**Cause.** A feed cursor is a plain history index, which now exceeds the history's size. `read_recent_feed` and `read_feed` report
it as current, and `Feed::receive_batch` never moves back.

**Fix.** Each stream of a feed starts with the last record that was received, whose time the provider saves beside its cursor. If
the history has another record there, or lacks it for 2 s, the reader starts at index 0 and drops the records that are no later in
both index and time. So it delivers each new record once, and needs nothing from the ledger's rules. Replaying the whole feed was
rejected, because old agreements would lower a bucket's limits for a while.

**Failed attempts.** None.

**Cost.** One more metadata write for each saved cursor. A cursor of an earlier release is checked only from its next record on.
The loss is missed if the last record is pruned, or if the lost history's time was ahead of the resumed one's. Records that were
lost stay lost: providers do not resubmit decisions.

**Test.** `a_feed_has_no_gap_or_repeat_after_an_accepted_loss`, for a shorter and for a longer history. Without the fix the new
bucket never arrives.
