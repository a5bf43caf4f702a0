# A copy between buckets reported success and changed nothing

Status: fixed. Rank 2. Found by an independent model-run test. It was a regression of [the WebDAV commits](../webdav-commits.md), and was never released.

**Symptom.** A WebDAV `COPY` of a backup in a shared folder onto the note that it came from answered 204. The note kept its later text.

**Cause.** The copy had the source's edit ID, and replay ignores an edit that the destination has superseded. [A move](move-between-buckets-beside-conflict-copy-loses-file.md) had the same mistake.

**Fix.** A copy has no edit ID.

**Cost.** None.

**Test.** `copy_between_buckets_restores_an_earlier_edit`. No independent test has checked the fix.
