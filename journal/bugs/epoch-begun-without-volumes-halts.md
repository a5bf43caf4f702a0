# A bucket halts if it moves to providers without their volumes, which then return at once

Status: open. Rank 1. Promises: O8.

**Found by** an independent model-run test of the fix for [volume-return-halts-buckets](volume-return-halts-buckets.md).

**Symptom.** A migration finishes onto three providers that run on empty mount points. Their volumes return together, and the bucket takes no
writes. The same holds for a bucket that is created there.

**Cause.** The only copies are in the temporary directories, since the ledger has released the old primaries.

**Fix.** None can resume the bucket from the volumes, which never held it. Preventing the move would need a provider to tell a missing volume
from a replaced disk, and both are an empty directory. Excluding recovering providers from new buckets would not cover one that has
finished, or that had nothing to recover.

The remedy is that of [staggered-starts-without-volumes-halt](staggered-starts-without-volumes-halt.md).

**Test.** [An expected failure](../../tests/known-bugs/1-store/epoch-begun-without-volumes-halts.py). Its control follows the runbook.
