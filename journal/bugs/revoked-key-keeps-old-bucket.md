# A revoked key still read and deleted in the replaced bucket

Status: fixed. Rank 1. Promises: A2, A3, X10.

**Found by** an independent model-run test of imports.

**Symptom.** A guest that was revoked after an import exported the old bucket and deleted its only copy of an entry.

**Cause.** The old policy kept its grants, and the successor blocked only blobs.

**Fix.** A fence grants nothing, primaries serve a bucket that the ledger has replaced to its owner only, and they admit
no delete entry behind either fence. A bucket that format version 2 replaced gets the ledger's fence at the next import
or `switch --bucket-index`, if it precedes the current one.

**Failed attempts.** None.

**Cost.** Guests learn the successor from the ledger. One on format version 2 stops with "not authorized" until it
upgrades or runs `switch`.

**Test.** `replaced_bucket_serves_only_its_owner_and_refuses_deletions_and_revocations`. It was not run without the fix;
the reproduction script shows the symptom on d96856e.
