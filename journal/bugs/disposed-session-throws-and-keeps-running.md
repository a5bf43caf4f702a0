# Disposing of a session with a pending call threw, and left a session that could not be closed

An independent model-run test found it. A `using` block ended while `waitForStatus` was pending. It threw "attempted to take ownership of Rust value while it was borrowed", and the session kept running.

**Cause.** An asynchronous method borrows its object until it ends. The generated `free` clears the pointer first, and then fails to take the value.

**Fix.** `free` and `Symbol.dispose` close a session at once, and free any of the four classes after its last pending call.

**Cost.** None.

**Test.** `check_session_lifetime` in `check_package.py`
