# Equivocation together with a disk loss halts a bucket permanently

Status: open. Rank 3. Promises: B18, B11, O1, M12.

**Found by** an independent model-run test of the providers.

**Symptom.** One primary equivocates while another loses its disk. After both faults end, some buckets save nothing, fresh reads
fail and repairs time out.

**Cause.** Probably the ledger decides a proposal whose entries nobody holds. `handle_decision` makes it final,
`request_decided_proposal` gets no answer, and a decision cannot be voided.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/3-protocol/known-equivocator-and-disk-loss-halt.py).
