# Disposing of a session with a pending call throws, and leaves a session that cannot be closed

Status: open. Rank 4. Found by an independent model-run test.

**Class** exception, leak.

**Trigger** Plain use. A `using session = await network.signIn(...)` block ends, or `free()` is called, while `waitForStatus` is pending.

**Got** A plain `Error`, "attempted to take ownership of Rust value while it was borrowed". `close()` then throws "null pointer passed to rust". The wait stays pending, and the session keeps its keys and downloads new files.

**Expected** The session closes and the wait returns, as with `close()`.

**Cause** The asynchronous methods in bucketlog-wasm/src/session.rs borrow `&self` until they end. The generated `free` clears the pointer first, and then fails to take the value. index.ts exports that `Symbol.dispose` as it is.

**Same mistake** By reading, `VaultDocument`, `Network` and `Pairing`.

**Repeats** 3 of 3. The control passes.

**Test** `tests/known-bugs/4-browser/disposed-session-throws-and-keeps-running.py`, an expected failure.
