# A damaged frame makes a whole archive unreadable

Status: fixed. Rank 1. Promises: X6, B11.

**Found by** an independent model-run test of export and import.

**Symptom.** One bit flips in the 135 bytes before an entry's blob. Every command on that archive then exits 3.

**Cause.** `Archive::open` recomputes the root from every entry's header, and the archive has one copy of each. Reading on needs a
second copy of the entries' hashes, and a way to find the next frame.

**Fix.** `export` appends a second copy of every frame after the trailer, each with its offset and its own checksum. A reader lays the
intact copies over the file before it checks the root, so nothing else in it knows about damage. `verify` checks in its one pass that the copies
equal the originals; otherwise an archive could verify as one log and read as another.

**Failed attempts.** None. Parity over the whole file was rejected: two damaged blocks of one stripe would again lose everything.

**Cost.** 156 bytes per entry, and opening an archive reads each frame three times. Archives that d96856e wrote have no copies and keep the weakness, so
export them again. So does an entry whose two frames are both damaged.

**Test.** `damage_at_any_offset_affects_only_the_blobs_in_it` failed without the fix. `every_change_to_the_copies_fails_verification` covers the verifier.
