# A refused upload restarted its append's timeout

- **Found by** a model-run load test on separate machines, which filled the providers' disks.
- **Symptom:** appends returned after 124 s, although their timeout was 45 s.
- **Cause:** a timeout counts time without progress, and each of the first six attempts restarted it if a timer fired between its upload and its refusal. A provider refuses most appends only after it has received them, so
  an upload of milliseconds forgave all earlier pauses and waits. This cause was reproduced in a test, and not traced in that run.
- **Fix:** once an attempt is refused, the time that had elapsed before it counts again. Its own transfer still does not count, so a slow link can repeat an upload.
- **Test:** `refused_uploads_do_not_restart_the_timeout` in `bucketlog-client-core`.

An append that waits in its connection behind others that are being saved still outlasts its timeout, as documented.

**Cost.** An append whose attempts are refused reaches its timeout sooner.
