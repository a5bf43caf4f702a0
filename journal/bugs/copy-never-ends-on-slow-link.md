# Migrations and disk recoveries barely advance on a slow link

Status: open. Rank 3. Promises: O1, O2, B11, M12.

**Found by** an independent model-run test of the providers.

**Symptom.** A provider copies one bucket at 300 KB/s, or 24 buckets at 10 to 20 Mbit/s. The link is saturated, but almost all
responses are discarded.

**Cause.** `advance_catch_up` requests the same 2 MiB from another source after 1.6 s without cancelling or shrinking the request.
`call_peer` times out after 10 s even while bytes arrive.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/3-protocol/copy-never-ends-on-slow-link.py).
