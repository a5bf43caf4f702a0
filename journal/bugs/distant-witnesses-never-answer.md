# A provider with distant peers waited for the ledger after a restart

Status: fixed. Rank 3.

**Found by** the independent check of the [disk confirmation](../disk-confirmation.md), with five providers behind an HTTP proxy that takes 1 s to connect.

**Symptom.** One primary restarts during a ledger outage. It never serves, so its buckets save nothing until the ledger returns. Without the proxy's delay it served after 3 s.

**Cause.** Every poll of the peers had 800 ms for the name lookup, TCP, TLS and the `Hello`. A round trip of 300 ms should therefore have the same effect.

**Fix.** The first poll keeps its 800 ms, because every start waits for it. Each later one has twice the timeout, up to the 13 s that a connection may take.

**Test.** `witnesses_with_slow_connection_setup_confirm_a_disk` timed out after 90 s before the fix.
