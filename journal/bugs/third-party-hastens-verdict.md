# A provider that is no primary could hasten a verdict

Status: fixed. Rank 4. Found by a model-run developer, by reading.

**Symptom.** While the primaries' feeds lag, any key with the proof of a timely save could answer its dispute without an anchor. That marked the entry as saved late, and ended the wait for the primaries. The accused got a verdict with an exemption.

**Cause.** The ledger took the lack of an anchor as a statement about the save, whoever sent it.

**Fix.** Under version 5 of the rules, only the answer of a current or former primary has that effect.

**Test.** `proof_from_a_provider_that_is_no_primary_does_not_hasten_a_verdict` fails without the fix.

**Cost.** None.
