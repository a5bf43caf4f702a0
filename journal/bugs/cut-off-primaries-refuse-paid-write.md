# Primaries without a ledger feed refused a paid write as final

Status: fixed. Rank 4.

**Found by** an independent model-run test. After `fund`, `append` exited 1 and advised paying again.

**Cause.** A client's entry was judged by the last known limits, however old the feed was.

**Fix.** See [unknown-ledger-state.md](../unknown-ledger-state.md).

**Test.** `limit_is_a_final_refusal_only_with_a_current_feed` in `bucketlog-sim/tests/simulation/migration/devices.rs`.
