# The garbage collector closes a session whose document and watcher are in use, and edits are no longer saved

Status: open. Rank 3. Found by an independent model-run test.

**Class** silent stall.

**Trigger** Plain use. A page signs in, keeps the `VaultDocument` and the `watchDocuments` stream, and keeps no reference to the `Session`. Ordinary allocations cause a collection.

**Got** Autosave works at first, and stops at an arbitrary time. `setContents` still succeeds, but nothing is sent until the next sign-in. The watcher ends with no error.

**Expected** A session runs until `close`, or at least while its documents and streams are alive.

**Cause** wasm-bindgen's `FinalizationRegistry` drops the `Session`, whose `Drop` (bucketlog-api/src/session.rs) closes it. `Document` and `DocumentWatcher` hold only the `Synchronizer`. sdk-api.md's "closed or dropped" has no defined time in JavaScript.

**Same mistake** By reading, Kotlin's `Cleaner`. In Python, `await (await network.sign_in(key)).open_document(path)` closes it at once.

**Repeats** 3 of 3. The control passes.

**Test** `tests/known-bugs/3-browser/garbage-collection-closes-session-in-use.py`, an expected failure.
