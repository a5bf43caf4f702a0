# A bucket halts if its primaries lose their volumes in turn and get them back at once

Status: fixed. Rank 1. Promises: O8.

**Found by** an independent model-run test of the fix for [volume-return-halts-buckets](volume-return-halts-buckets.md).

**Symptom.** The primaries start on empty mount points 4 s apart. All volumes then return together, and the bucket takes no writes.

**Cause.** Each empty disk recovered the bucket from its peers and claimed it. So all three volumes are old copies.

**Fix.** The provider no longer starts without its volume. It first recorded the mount point beside its configuration, which
[unrecorded-volumes-halt](unrecorded-volumes-halt.md) replaced with the operator's consent. That file has the cost and the test.

**Failed attempts.** The volumes cannot resume a bucket that was written meanwhile: its three primaries saved those writes without the ledger, and
only on the temporary directories. They cannot tell that from an idle bucket either, for which these were considered and not built:

- Claiming at the first vote. The first write to every bucket after any disk loss would then need the ledger, against W5.
- Releasing unused claims at a clean stop. The disk would then need the ledger after every ordinary restart, and a crash would still halt.
