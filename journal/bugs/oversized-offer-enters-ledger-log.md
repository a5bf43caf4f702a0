# A key without credits writes megabytes per request to the ledger's log

Status: fixed. Rank 3. Promises: I2, I5.

**Found by** a model-run review of `d96856e`, as a lead.

**Symptom.** 150 offers with a region of 4 MB made each node write 1 GB, although all were rejected.

**Cause.** The limits of a market operation were checked only when it was applied.

**Fix.** `Command::verify` checks the region's length and the number of buckets.

**Failed attempts.** None.

**Cost.** None.

**Test.** `oversized_market_operation_does_not_become_a_command`. The flood was not repeated.
