# The explorer shows a wrong status for replaced, deleted and lost buckets

Status: fixed. Rank 2. Promises: B12.

**Found by** an independent model-run test of the ledger nodes.

**Symptom.** A replaced bucket's page says paid and active, and a deleted one's says paid. A bucket whose primaries all lost their
disks also appears active.

**Cause.** The bucket page never reads the successor, and `render_agreement` tests `is_paid` before `is_closed`.

**Fix.** The page says Deleted or Replaced before it says Paid, and names the primaries that are recovering from a disk loss.

**Failed attempts.** None.

**Cost.** None. The ledger knows of a recovery only per provider and until its allowance ends, so the page says that those
primaries may not hold the bucket.

**Test.** `explorer_names_replaced_and_deleted_buckets`. It was first run without the fix afterwards, and times out waiting for "Replaced".
The notice of a disk loss has no test.
