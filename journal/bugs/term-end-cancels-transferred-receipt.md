# The end of the paid term cancelled a former primary's receipt

Status: fixed. Rank 4. Promises: W8.

**Found by** a model's review of the code. It was reproduced only in the simulator.

**Symptom.** A primary issued a receipt, the bucket moved, and its term ended. The entry was never saved.

**Cause.** The new primaries checked a forwarded entry without the 10 minutes of grace that a proposal has, and reported it as invalid.

**Fix.** A forwarded entry has the same grace.

**Cost.** Any provider can have a writer's entry saved in those minutes, as a primary already could.

**Test.** `receipt_of_a_former_primary_is_honored_after_the_term_has_ended`.
