# A WebDAV reply to several ranges has the wrong line ends

Status: fixed. Rank 4.

**Found by** the [sixth check](../promise-check.md#the-sixth-check).

**Symptom.** `GET` with `Range: bytes=0-1,5-6` returns the right bytes, but ends the boundaries and headers of its parts with LF. A multipart body needs CRLF. No real client was tried with it.

**Cause.** The library `dav-server` builds that body.

**Fix.** The server ignores a request for several ranges, and returns the whole file.

**Test.** `requests_see_other_devices_and_a_failed_one_changes_nothing`. It was not run without the fix.
