# An unreadable sector in an archive fails the reads of other entries

Status: fixed. Rank 4. Promises: X6.

**Found by** an independent model-run test of damaged archives.

**Symptom.** If one sector of a blob answers `EIO`, a scan of the archive ends there. A flipped bit in the same sector affects only that
blob.

**Cause.** The reader confined only damage that a hash showed. A read error failed the whole page of entries.

**Fix.** A sector whose read fails twice with `EIO` reads as zeros, which the hashes then report as damage.

**Failed attempts.** None.

**Cost.** The error names damage, not `EIO`.

**Test.** `unreadable_sector_affects_only_its_entry` failed without the fix.
