# A later proposal dropped an entry that waited for current limits

Status: fixed. Rank 3. Promises: W8.

**Found by** the simulator, in a test for a mutation that had survived.

**Symptom.** A primary with outdated limits had deferred an entry with a receipt. If it lost another round, or its feed became current during its own seal
proposal, the receipt was never honored.

**Cause.** A deferred entry exists only in the one stored lost proposal. The rules that replace and release that proposal looked only at the queue.

**Fix.** A primary keeps up to 16 lost proposals, and neither replaces nor releases them while an entry is deferred. The stored format was already a list.

**Failed attempts.** None.

**Cost.** The entries of a 17th such proposal stay only in the queue. Not run on real processes.

**Test.** `deferred_entry_outlasts_a_lost_seal` and `deferred_entry_outlasts_a_second_lost_proposal`.
