# A WebDAV reply to several ranges has the wrong line ends

Status: open. Rank 4.

**Found by** the [sixth check](../promise-check.md#the-sixth-check).

**Symptom.** `GET` with `Range: bytes=0-1,5-6` returns the right bytes, but ends the boundaries and headers of its parts with LF. A multipart body needs CRLF. No real client was tried with it.

**Cause.** The library `dav-server` builds that body.

**Test.** None yet.
