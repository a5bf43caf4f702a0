# Saturated peer links lapse receipts

Status: open. Rank 3. Promises: W6, B18.

**Found by** an independent model-run test of the providers.

**Symptom.** Eight users each `put` 12 MiB at once over peer links of 2 MB/s. All exit 4, and the honest providers get dozens of
verdicts.

**Cause.** `check_admission` ignores the peer links' backlog, and `advance_generation` stops counting an append after 2 s.
`repeat_messages` and takeovers then multiply the traffic.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/3-protocol/known-overload-lapses-receipts.py).
