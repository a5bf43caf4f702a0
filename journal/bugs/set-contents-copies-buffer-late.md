# `setContents` stored the bytes that its buffer had after the call

Status: fixed. Rank 2.

**Found by** an independent model-run test.

**Symptom.** A caller that reused the buffer before it awaited the result stored the later bytes. `writeFile` did the same.

**Cause.** The module's asynchronous functions read their arguments when they are first polled.

**Fix.** The package copies a `Uint8Array` argument of both methods before it calls the module.

**Cost.** The bytes are in memory twice during the call. A `Blob` or a stream is not copied.

**Test.** `check_reused_buffer` in `check_package.py`.
