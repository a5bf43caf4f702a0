# A bucket halts if it moves to providers without their volumes, which then return at once

Status: fixed. Rank 1. Promises: O8.

**Found by** an independent model-run test of the fix for [volume-return-halts-buckets](volume-return-halts-buckets.md).

**Symptom.** A migration finishes onto three providers that run on empty mount points. Their volumes return together, and the bucket takes no
writes. The same holds for a bucket that is created there.

**Cause.** The only copies are in the temporary directories, since the ledger has released the old primaries.

**Fix.** That of [unrecorded-volumes-halt](unrecorded-volumes-halt.md): the destinations do not start without their volumes.

**Failed attempts.** Excluding recovering providers from new buckets was not built. It would not cover one that has finished, or that had nothing
to recover.

**Test.** `provider_changes_its_disk_only_with_consent`. The script, with renamed directories, passes once it no longer requires the refused
destinations to serve.
