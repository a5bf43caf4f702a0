# A session did not follow an import after a partition

Status: fixed. Rank 3. Found by running 30 copies of a new test on 4 cores, and by an independent model-run test whose session failed its reads with "moving to bucket 1" for over 18 s.

**Symptom.** The primaries are paused during an import, resume without the ledger, and save two writes of a session. The ledger returns within a second. The session then stayed on the replaced bucket for the test's 120 s,
with no error in its status, although the test queued about 750 edits. That happened in 5 to 28 of 30 copies, and never in an unloaded run.

**Cause.** The ledger's fence adds no entry to the log, and a session missed it in two states.

| State | What happened |
|---|---|
| It was appending. | The edit was acknowledged after the ledger's return, just before the primaries got the fence. They then neither confirm nor refuse such an entry: they answer `NoQuorum`, by design. The client retried until `append_timeout`, which is 15 s by default and 120 s in the test, and only then asked for a head. |
| It was idle. | A read got `BucketReplaced`, but only the background task switches. That waited for an entry, or for its check every 5 minutes. |

With client logging, 17 of 30 copies failed. Each of the 17 had an edit in the state `Acknowledged`, followed by 125 to 234 `NoQuorum` answers. The second state was found by reading, and its test confirms it.

**Wrong guesses.** A dead ledger link, a request to a paused primary, and a regression of the copy of late writes. The primaries had the fence, and the copy had not begun.

**Fix.** An append of a vault that has waited for 3 s asks for a head, and repeats that every 3 s. If the bucket has a successor, it fails with the same kind of error as at its timeout, because the entry may be saved.
Any call that finds a successor ends `wait_for_change`. Both apply to shared folders and to the command line too.

**Cost.** One request for a head every 3 s for each bucket that has a slow append. A raw `append` still waits for its timeout.

**Tests.** `unanswered_append_ends_once_the_bucket_has_a_successor` and `wait_ends_when_another_call_has_found_a_successor` failed without the fix.
`late_write_below_a_later_share_keeps_no_other_file_from_being_copied` first showed the bug, and is enabled again.
