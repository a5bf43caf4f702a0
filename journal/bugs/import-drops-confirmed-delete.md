# A deletion was confirmed in a replaced bucket, and the successor kept the blob

Status: fixed. Rank 2. Promises: W2, X7, X10.

**Found by** an independent model-run test of the open leads.

**Symptom.** A `Bucket::delete` waited at a paused leader during an import. It was then saved in the old bucket and confirmed, while the ledger was down.

**Cause.** The owner may delete after the log's fence, and a primary withheld confirmations only once it had the ledger's fence.

**Fix.** A primary whose log is fenced confirms no delete entry.

**Failed attempts.** None.

**Cost.** The retry of a deletion that was saved before the fence gets no confirmation either, as under the ledger's fence.

**Test.** `deletion_that_follows_the_fence_in_the_log_is_not_confirmed`. Without the fix the client gets `Saved`.
