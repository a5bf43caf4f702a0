# A Python program sometimes aborted at its exit

An independent model-run test found this. It was killed by SIGABRT after its last call had returned.

**Cause.** A thread of the library was still in a Python callback when the interpreter finalized.

**Fix.** An `atexit` handler waits for the running callbacks.

**Cost.** Each completion of a call takes a read lock, and the interpreter's exit waits for the running callbacks. That was not measured.

**Test.** No test in the repository shows this race.
