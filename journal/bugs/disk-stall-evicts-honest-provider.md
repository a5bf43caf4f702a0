# A stalled disk got an honest provider slashed and evicted

Status: fixed. Rank 1. Promises: E8.

**Found by** an independent model-run test of the ledger's rules.

**Symptom.** After about 50 s without disk reads, the peers' challenges cost the provider 500 credits and its place in
the network.

**Cause.** Heartbeats need no disk, so the deadline ran, and a missed deadline counted as proof of loss.

**Fix.** A missed deadline yields a verdict without a penalty, and the challenge stays open (`audits/overdue.rs`). The
provider is evicted after `repair_delay_ms`, reversibly, and slashed after `unbonding_period_ms` more. It keeps the
challenged copies until then, so it can still answer and cannot unstake.

**Failed attempts.** Rejected: heartbeats that read the disk miss one stalled disk of several. A slash that is reversed
later leaves evidence files with a false statement. A cap on open challenges lets a provider displace a real one with
its own. Counting only online time lets a provider that dropped blobs stay offline for good.

**Cost.** Version 3 of the rules. A provider that drops blobs is evicted after 30 minutes instead of 30 s, and slashed 7
days later. It has that long to evade the slash by declaring a disk loss. A stall of over 7 days is still slashed,
unless the operator declares a disk loss: no rule can tell it from silence.

**Test.** `late_answers_leave_the_evidence_and_cost_nothing` found a slash without the fix. The other tests in
`tests/disputes/overdue.rs` and `tests/market/overdue.rs` cover the eviction, its reversal and attempts to evade it.
