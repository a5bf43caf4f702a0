# One address can fill the bulk read queue

Status: fixed. Rank 3. Promises: I3, B11.

**Found by** an independent model-run test of the providers.

**Symptom.** A client keeps 1,000 `Sample` calls in flight at each primary. It is served, while another user's `export` exits 4
with "the provider's read queue is full".

**Cause.** The read queue has no limit per source, and `is_full` refuses all sources alike. The rate limit charges these calls far
less than their CPU time.

**Fix.** The read queues and the read quota serve source addresses in turn (`SourceQueue`). A read is refused for the delay
of its own source, or if no source has been served for that long.

**Failed attempts.** None.

**Cost.** One hash lookup for each queued read. Users behind one address share a turn.

**Test.** `backlog_of_one_source_neither_refuses_nor_delays_another` and
`waiting_reads_of_one_source_do_not_refuse_another`. Both fail if all reads count as one source.
