# A write that waited for an interrupted import exits 1: "the key is not authorized"

Status: fixed. Rank 4. Promises: P1, X10, docs/reference/archives.md ("Other devices wait during these steps"). It takes a killed `import`.

**Found by** an independent model-run test of imports.

**Symptom.** The owner's `append` that is in flight when the fence is saved waits 25 s, reopens the bucket, and then exits 1 with "the key
is not authorized for this bucket; ask the bucket's owner to run `bucketlog grant`". The same command succeeds at once when repeated.
Nothing is lost. One `put` exited 1 too.

**Cause.** `run_on_current_bucket` in `bucketlog/src/commands/switch.rs` repeats a refused command only if `get_successor_index` returns an
index. `Ok(None)`, which is also the result once a fence is removed, returns the original refusal. By the code, an import that aborts by
itself has the same effect.

**Fix.** Only a fence refuses the owner, so its command is repeated once the fence is gone.

**Failed attempts.** A test that appends after an abandoned fence also passed without the fix.

**Cost.** None.

**Test.** `append_that_an_abandoned_fence_refuses_is_repeated` failed without the fix, as did the finder's script.
