# SIGTERM waited for an index rebuild

Status: fixed. Rank 4. Promise: O10.

**Found by** a model's reading of the provider. An independent model-run test saw the same wait once with a hung bulk disk.

**Symptom.** A provider that was opening its store kept running after SIGTERM, and kept the directory's lock.

**Cause.** Dropping the runtime waits for every blocking task.

**Fix.** Once an active store is closed, the process waits 2 s for those tasks. A start may be killed at any step, which `crashes.rs` tests.

**Cost.** The next start repeats an interrupted rebuild. The provider still serves nothing during one.

**Test.** `provider_exits_at_sigterm_while_its_store_is_still_opening`, which failed without the fix. A FIFO blocks the start in place of a rebuild.
