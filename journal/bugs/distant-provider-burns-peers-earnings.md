# One distant provider made its peers pay more in fees than they earned

Status: fixed. Rank 3. Found by an independent model-run test. It was a regression of [hedges](../stragglers.md), and was never released.

**Symptom.** One of six providers was delayed by 40 ms, and 50 buckets got 200 writes/s. After 45 s the other five had paid 0.0041 credits in decision fees, and all six had earned at most 0.0040.

**Cause.** Hedges were limited by the ledger's capacity alone. Their proposer pays for each, and no repair removes a provider that is only slow.

**Fix.** A provider spends at most a tenth of its income on hedges. It reads that income from its listing. Charging the absent primary was rejected, because two colluding primaries could then drain the third's stake.

**Cost.** With many writes for little paid storage, rounds wait for a straggler's vote again. The straggler still gives up its leadership.

**Test.** `fees_of_hedges_stay_within_a_tenth_of_the_current_income`.
