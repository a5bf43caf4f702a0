# After a cheaper move, a company's user needed credits for an import

**Found by** an independent model-run test.

**Symptom.** `import` failed for a balance of 0, although the company had paid the request.

**Cause.** The company buys what it has prepaid, but the import demanded the longer term that the move had produced.

**Fix.** In a bucket that another account has created, the import demands only what the accounts have bought. See [derived buckets](../derived-buckets.md).

**Cost.** An import makes up to three more queries of the ledger. That was not measured.

**Test.** The script of the report. No test of `cargo test` has the two moves.
