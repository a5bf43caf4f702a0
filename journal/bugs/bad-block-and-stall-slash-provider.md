# A bad block together with a long disk stall slashes an honest provider

Status: open. Rank 1.

**Found by** an independent model-run test of the ledger's rules.

**Symptom.** A challenge samples a damaged blob while the disk stalls for longer than `repair_delay_ms`. The provider can never
answer, and loses stake.

**Cause.** The overdue challenge outlasts the bucket's repair, but `declare_loss` accepts only a provider that still has custody.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/1-rules/bad-block-and-stall-slash-provider.py).
