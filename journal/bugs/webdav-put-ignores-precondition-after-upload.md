# A WebDAV `PUT` succeeded although its precondition had become false

Status: fixed. Rank 2. Found by an independent model-run test.

**Symptom.** Another device removed or changed the file while the body arrived. With `If-Match: *`, `If-None-Match: "ETAG"` or `If: (Not ["ETAG"])`, the request got 204, and a removed file returned.

**Cause.** Only the headers that name one expected state made the commit conditional. The others were checked again on a catalog that lacked other devices' changes.

**Fix.** Every precondition that depends on the file's contents makes the commit conditional, also for `MOVE` and `COPY`.

**Cost.** Such a request gets 412 after any concurrent change of the file, even if its precondition still holds, and it can get 503 under contention.

**Test.** `upload_fails_if_another_device_has_made_its_precondition_false`. It failed without the fix.
