# The notes app did not start if the network failed while it loaded

Status: fixed. Rank 4. It was never released.

**Found by** `check_offline_restart` in `check_notes_app.py`, which stops the app's server just after it opens two tabs. One tab showed "WebAssembly compilation aborted".

**Cause.** The service worker fell back to its cached copy only if a response failed to start. It passed on a response whose body was cut off.

**Fix.** If it has a cached copy, it receives the whole body before it answers.

**Cost.** If the service worker has a cached copy, the page gets a response only after its whole body has arrived. That was not measured.

**Test.** That check failed once without the fix. It reaches the case only by a race, and no test forces it.
