# Providers without free inodes stop serving reads

Status: fixed.

**Found by** an independent model-run test.

**Symptom.** Their disks showed as `healthy`, and the journal blocked at its next segment.

**Cause.** The free space counted only blocks.

**Fix.** A file system with under 32 free inodes has no free space, unless it reports no total.

**Cost.** A disk with under 32 free inodes takes no new writes.

**Test.** `disk_is_full_without_free_inodes_unless_it_reports_no_total` covers the rule. Only the report's script covers a real file system.
