# A resumed import does not list the keys that lost access

Status: fixed. Rank 4. Promises: X9, X8.

**Found by** an independent model-run test of export and import.

**Symptom.** An import is interrupted while it waits for an old bucket without a majority, and is repeated. It exits 0 with empty
`ungranted_keys`, although guests have no access.

**Cause.** `finish_import` fills `ungranted_keys` only in the attempt that appends the final policy.

**Fix.** The attempt that commits the import lists the keys.

**Test.** None in the project. The case that showed it passed once with `--roll-back` and an interruption after 4 s.
