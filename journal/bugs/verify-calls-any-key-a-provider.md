# `verify` called any signer of an equivocation a provider

Status: fixed. Rank 2. Promises: E5, B12.

**Found by** an independent model-run test of the ledger's rules.

**Symptom.** Any key could make a bucket look attacked.

**Cause.** The file has no bucket record.

**Fix.** `verify` says that the file does not show membership, and calls the signer a provider only with a verdict.

**Failed attempts.** None.

**Cost.** None.

**Test.** `summaries_name_the_provider_the_promise_and_the_consequence`.
