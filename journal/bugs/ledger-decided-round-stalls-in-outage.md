# A round with one proposal stalled for a whole ledger outage

Status: fixed. Rank 3. Promises: W5, R2, S5.

**Found by** an independent model-run test of the providers.

**Symptom.** The ledger decided a round, told its proposer, and failed. Three healthy primaries saved nothing until it returned.

**Cause.** A proposer sent the followers' votes with its co-signature only if it had decided directly. The followers had neither those nor the
ledger's decision.

**Fix.** The proposer's retries include the votes also if the ledger has decided its proposal. The followers' rule is unchanged, and the model
already let them use any co-signature of the proposer. A fenced bucket is excepted, since its followers must read the fence first.

**Failed attempts.** None.

**Cost.** The round waits for one retry, of 400 ms.

**Test.** `round_finishes_if_the_ledger_told_only_its_proposer_the_decision`. Without the fix the write is never saved.
