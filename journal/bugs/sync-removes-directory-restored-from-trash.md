# `sync` unlinks a nested target that the user moves back after its removal

Status: fixed. Rank 2. Promises: F4.

**Found by** an independent model-run test of the clients.

**Symptom.** `put Documents`; `get` of `Documents/taxes` in place; move `taxes` away; `put Documents`; move it back. `sync` unlinks it and exits 0, and
`put` skips it. The history keeps the files.

**Cause.** A pass cannot merge the state of an absent target, whose outdated bases then won on its return.

**Fix.** A pass that removes paths also removes their bases from the states that were last used at those local paths.

**Failed attempts.** Rejected by reading: preferring the enclosing state. It also lacks the bases of a target that it ignored, whose deleted files would return.

**Cost.** By reading, a `sync` of the moved directory at its new path also stores it again, and a pass that is killed just after its commit leaves the bases.

**Test.** `sources::nested_target_that_returns_after_its_removal_is_stored_again`.
