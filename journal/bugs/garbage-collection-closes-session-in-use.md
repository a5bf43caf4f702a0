# The garbage collector closed a session whose document and watcher were in use

An independent model-run test found it. A page kept a `VaultDocument` and no reference to its `Session`. After a collection, `setContents` still succeeded, but nothing was sent.

**Cause.** The finalizer dropped the Rust `Session`, which closes it. Python and Kotlin had the same mistake.

**Fix.** The npm package keeps each session until `close`. In Python and Kotlin, a `Document` keeps its session, and `build.sh` makes the generated `destroy` of Kotlin call `endSession`, so that a `use` block still ends one.

**Cost.** A session of the npm package that is never closed keeps running until its page ends.

**Tests.** `check_session_lifetime` in `check_package.py`, and `check_unreferenced_session` in `check_python.py`.
