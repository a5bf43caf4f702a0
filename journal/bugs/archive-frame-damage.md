# A damaged frame makes a whole archive unreadable

Status: open. Rank 1. Promises: X6, B11.

**Found by** an independent model-run test of export and import.

**Symptom.** One bit flips in the 135 bytes before an entry's blob. Every command on that archive then exits 3.

**Cause.** `Archive::open` recomputes the root from every entry's header, and the archive has one copy of each. Reading on needs a
second copy of the entries' hashes, and a way to find the next frame.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/1-export/archive-frame-damage.py).
