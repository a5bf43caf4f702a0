# On full disks, a large rewrite makes every `gc` and `rm` fail

Status: fixed. Rank 3. Promises: F19, D6, W9.

**Found by** an independent model-run test of the operator's tools.

**Symptom.** `gc --keep 0` must copy more packs than the primaries have room for. It and every later `rm` exit 4, and
use more space.

**Cause.** `rewrite_packs` uploaded all copies before it indexed or deleted any pack.

**Fix.** It deletes the replaced packs after every 8 copies. A rewrite that the quota refuses continues as long as it
frees room.

**Failed attempts.** None.

**Cost.** Two records, one delete entry and a pass over the packs per 8 MiB of copies.

**Test.** `collection::interrupted_rewrite_has_deleted_the_packs_that_it_copied` and
`collection::collection_rewrites_all_packs_with_room_for_one`.
