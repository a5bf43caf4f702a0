# On exFAT, `get` of `Plan.md` makes `sync` remove `plan.md` on all devices

Status: fixed. Rank 2. Promises: F5, F4.

**Found by** an independent model-run test of the clients.

**Symptom.** The bucket has `plan.md` and `Plan.md`, and the synchronized exFAT directory has the first. `get
notes/Plan.md DIR` exits 0 and renames the unchanged `plan.md` to `Plan (conflict local).md`. The next `sync` removes
`plan.md` from the bucket. Its contents survive under the conflict name.

**Cause.** The scan of a single file stats its path, and takes the alias for a local edit. `rename_staged_item` (vault
`files/tree/pull.rs`) checks `is_alias` only after the `keeps_copy` branch has renamed it.

**Fix.** `get` fails if it would replace a file that its directory lists under another name.

**Failed attempts.** None.

**Cost.** None.

**Test.** `disks::get_of_one_file_keeps_a_file_whose_name_differs_only_in_case`.
