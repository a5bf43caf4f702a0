# The retry of a collapsed entry does not return its position

Status: open. Rank 4. Promises: W4.

**Found by** a review of promise W4.

**Symptom.** An entry is saved, deleted, and collapsed at least 7 days later. Its retry gets `Expired`, as does an old entry that was never saved. It is not appended twice.

**Cause.** A collapse removes the entry's ID, and the hashes that its inclusion proof needs.

**Fix.** None exists beside promise D7. To answer each retry, a primary must tell every ID that it ever saved from all others, and keep every leaf for the proofs.
That state grows with each write, and D7 bounds the disk use by the live bytes. Promise D4 already specifies `Expired`, and the hashes that released providers have collapsed
are gone. The CLI [no longer treats](retry-restores-deleted-entry.md) such a retry as a new write.

Three weaker designs fail too, by reasoning:

| Design | Obstacle |
|---|---|
| A filter of the collapsed IDs | A false positive would report an unsaved entry as saved, and it yields neither a position nor a proof. |
| The client remembers the position. | A client retries only because it never got one. |
| The ID and position, without a proof | It is still 40 bytes for each write ever made, and one primary could claim any position. |

**Test.** [An expected failure](../../tests/known-bugs/4-protocol/collapsed-retry-has-no-position.py).
