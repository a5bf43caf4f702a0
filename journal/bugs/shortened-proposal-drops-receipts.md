# A shortened proposal removed acknowledged entries from the disk

Status: fixed. Rank 4. Promises: W8.

**Found by** a model's review of the code. It was reproduced only in the simulator.

**Symptom.** A primary lost two rounds near the bucket's quota and restarted. An entry of its first proposal was never saved.

**Cause.** The second proposal stopped at the quota, yet `keep_lost_proposal` let it replace the first on disk.

**Fix.** A lost proposal replaces an earlier one only if it has every entry with a receipt.

**Cost.** None.

**Test.** `lost_proposal_stays_on_disk_if_the_quota_shortens_its_repetition`.
