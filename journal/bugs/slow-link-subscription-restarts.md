# A subscription's check aborts a slow push

Status: open. Rank 4. Promises: S4.

**Found by** an independent model-run test of the SDK.

**Symptom.** At 72 kbit/s, pushing a 700 KB entry outlasts the 60 s check interval. The stream ends with `Unavailable`, or the
entry takes twice as long.

**Cause.** By reading, the check in `advance_subscription` discovers the entry in transit, and `start_wait` sets a timeout of
about 1 s, less than one TLS record takes.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/4-client/slow-link-subscription-restarts.py).
