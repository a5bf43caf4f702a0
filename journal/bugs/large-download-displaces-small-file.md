# A download that does not fit on the disk could fail a small file too

Status: fixed. Rank 4.

**Found by** `file_over_the_local_free_space_stops_no_other`, which failed once in CI, and then in 1 of 48 runs.

**Cause.** The small file's pack was requested first, but the packs of the large file ran beside it, and could fill the disk before it arrived. The next pass repeated both.

**Fix.** The packs with a small file now end before the others start.

**Cost.** One more round trip in a pass that has both kinds.
