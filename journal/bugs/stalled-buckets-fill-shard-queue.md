# Writes to stalled buckets blocked the other buckets of their shard

Status: fixed. Rank 3. Promises: W5.

**Found by** seed 14945 of the simulator's `--slow-links`.

**Symptom.** Three buckets were halted, and both honest primaries refused a write to the fourth as overload for 30 s.

**Cause.** Clients retry their writes to a halted bucket, and each stays in the shard's queue for 15 s. Only a single bucket was limited to half of that queue.

**Fix.** A bucket that lags, is sealed or has repeated its round three times admits no entry while the shard's queue is half full.

**Failed attempts.** None was built. Not counting such entries would leave memory unbounded, and expiring them sooner would only admit their retries.

**Cost.** Under overload, a briefly lagging primary refuses writes sooner. Entries that were proposed before the stall have receipts, and stay queued. Not run on real processes.

**Test.** `writes_to_stalled_buckets_leave_queue_space_for_another`, and the seed.
