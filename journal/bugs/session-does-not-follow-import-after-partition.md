# A session does not follow an import after a partition

Status: open. Rank 3. Found by running 30 copies of a new test on 4 cores.

**Symptom.** The primaries are paused during an import, resume without the ledger, and save two writes of a session. The ledger returns within a second. The session then stayed on the replaced bucket for the test's 120 s,
with no error in its status, although the test queued about 750 edits. None reached the new bucket. That happened in 5, 5 and 16 of 30 copies, and in 27 and 28 of 30 with a single edit. It did not happen in an unloaded run.

**Cause.** Unknown. The three old primaries logged no change of their ledger link after the pause. It is not known whether the edits were saved there or stayed queued, or whether release 0.4 behaves alike.

**Tests.** `late_write_below_a_later_share_keeps_no_other_file_from_being_copied` and `session_keeps_reporting_a_late_write_that_it_cannot_copy` show it under that load. They are ignored until it is fixed, because it
does not always show, so CI checks neither of their own subjects.
