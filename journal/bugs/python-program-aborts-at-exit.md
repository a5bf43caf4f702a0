# A Python program sometimes aborted at its exit

An independent model-run test found this. It was killed by SIGABRT after its last call had returned.

**Cause.** A thread of the library was still in a Python callback when the interpreter finalized.

**Fix.** An `atexit` handler waits for the running callbacks.

**Test.** No test in the repository shows this race.
