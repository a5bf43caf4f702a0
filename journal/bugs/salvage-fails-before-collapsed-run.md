# A damaged entry beside a collapsed run prevented any salvage

Status: fixed. Rank 1. Promises: X4, X11, B11.

**Found by** an independent model-run test of export and import.

**Symptom.** `export --salvage --allow-missing` exited 4 on every attempt.

**Cause.** The proof of a lost entry has the next entry's leaf, and a collapsed entry has none. A damaged collapse entry likewise
left its runs without a proof.

**Fix.** `LostRun` proves the hashes of one entry or one run by a consistency path. The next leaf proves its length when the root
is recomputed. If the copies disagree, the client takes the shortest loss.

**Failed attempts.** None.

**Cost.** One more kind of salvage response. The runs of a lost collapse entry count as lost, although they hold no data.

**Test.** `damaged_entry_before_a_collapsed_run_and_its_collapse_entry_are_left_out`, which times out with d96856e.
