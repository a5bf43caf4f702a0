# Temporary read errors during an audit slash a provider with an intact disk

Status: fixed. Rank 1. Promises: E8.

**Found by** an independent model-run test of the core's promises.

**Symptom.** Reads fail with `EIO` for 4 s during `account audit`. The provider declares about 30 losses, loses 500 credits and is
evicted.

**Cause.** The store reports `EIO` as a damaged entry, so that a bad sector is repaired. The provider declared each such entry
lost, and the 17th exceeded its allowance.

**Fix.** A loss is declared only if 8 further reads of the entry fail, each followed by a successful uncached read elsewhere on
the same disk. During an outage the challenge waits, and is answered late.

**Failed attempts.** None. Returning `EIO` from every read during an outage was rejected, because a shard exits on it.

**Cost.** A real bad sector is read 8 more times before its repair. On a file system without direct I/O, the page cache can hide
an outage from the probe.

**Test.** `entry_is_lost_after_a_bad_sector_but_not_during_an_outage`.
