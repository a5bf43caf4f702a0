# Unreleased changes altered the ledger's rules of 0.4

Status: fixed. Rank 1.

**Found by** reading the changes since 0.4. A node that replayed a log of 0.4 would have reached another history than the signed one. It was never released.

**Cause.** Write debts, appointers, revocation records and the pacing of repairs and of pruning were written as amendments of version 4, before that version counted as released.

**Fix.** They apply from version 5.

**Cost.** The ledger's rules have one more version.

**Test.** `logs_of_version_4_give_their_released_states_and_continue_under_the_latest_rules` in `bucketlog-ledger/tests/replay.rs`. Its fixture was recorded with `d1672916` from the first 1,500 commands of 344 ledgers of that release's tests, and it compares every row of the state.
