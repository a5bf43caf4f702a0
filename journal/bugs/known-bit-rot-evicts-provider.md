# One bad block got an honest provider slashed and evicted

Status: fixed. Rank 1. Promises: E8, O3.

**Found by** an independent model-run test of the ledger's rules.

**Symptom.** A challenge reached 4 KiB of damage before the scrubber did, and cost 500 credits.

**Cause.** Any declared loss of a challenged position was slashed.

**Fix.** The declaration yields a verdict without a penalty, and the provider must repair the blob and answer. It is
slashed once challenges have found over 64 KiB of damage in about 30 days, where a blob counts with at most 4 KiB.

**Failed attempts.** Rejected: closing the challenge lets a provider escape each one by declaring one byte. An allowance
of two maximal blobs would excuse thousands of small ones.

**Cost.** Version 3 of the rules. A provider can drop 16 challenged blobs a month, or more small ones, for a fee and a
verdict each.

**Test.** `provider_is_slashed_for_the_17th_damaged_blob_that_a_challenge_finds`. Without the fix, the first declaration
ended the challenge with a slash.
