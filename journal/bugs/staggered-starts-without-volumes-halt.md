# A bucket halts if its primaries lose their volumes in turn and get them back at once

Status: open. Rank 1. Promises: O8.

**Found by** an independent model-run test of the fix for [volume-return-halts-buckets](volume-return-halts-buckets.md).

**Symptom.** The primaries start on empty mount points 4 s apart. All volumes then return together, and the bucket takes no writes.

**Cause.** Each empty disk recovered the bucket from its peers and claimed it. So all three volumes are old copies.

**Fix.** None for a bucket that was written meanwhile can exist. Its three primaries saved those writes without the ledger, and only on the
temporary directories. Continuing from the volumes would fork it.

The volumes cannot tell that from an idle bucket, for which these were considered and not built:

- Claiming at the first vote. The first write to every bucket after any disk loss would then need the ledger, against W5.
- Releasing unused claims at a clean stop. The disk would then need the ledger after every ordinary restart, and a crash would still halt.
- Refusing to start on an empty directory. It looks like a replaced disk, which must rebuild itself (O2).

The [runbook](../../docs/runbook.md#a-bucket-is-stuck) now returns one volume at a time, which avoids the halt. After one, the bucket resumes from
the temporary directories.

**Test.** [An expected failure](../../tests/known-bugs/1-store/staggered-starts-without-volumes-halt.py). Its control follows the runbook.
