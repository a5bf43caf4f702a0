# The client's append pipeline

[client-core.md](client-core.md) describes what replaced this design.

## Problem

One process must drive 100,000 appends/s over 3 million buckets and verify every reply, at under 40 µs of CPU per append.
A write has one writer signature (13 µs) and three provider signatures to check (55 µs each, singly).

## Design

- One stream per provider. Whatever is queued when the transport polls it is one message. There is no batching timer.
- Pending appends live in one sharded table. One timer scans it every 15 ms, and sleeps 10 times as long as a scan took.
- A few verifier tasks take all replies that are ready, across providers, and check their signatures as one batch through a
  cache. A provider signs one root for many statements, so the cost per append falls as load rises.
- A bucket handle is one allocation. `try_submit` reports to a callback, so an append needs no task.

The simulated users of a load generator share that cache, which real users cannot. `uncached_verification_fraction` sends a
share of operations through single verification instead.

## Measurements

A throwaway open-loop driver: 4 runtime threads, 5,000 buckets, 1 KiB blobs, one signature per write, 6 provider and 5
ledger processes. CPU is the whole driver process. The 32-vCPU machine had a load average of 75 to 105 from other jobs, so
compare only within a table.

| Offered rate | CPU per append |
|---|---|
| 2,000/s, with one provider paused for 3 s | 141 and 191 µs |
| 15,000/s | 82 µs |
| 40,000/s, more than the cluster saved | 46 to 49 µs |

The 40 µs target was not reached in these runs.

The first version hashed each signature's Merkle path twice: once to collect the batch, and once to verify the reply. SHA-256
was 12% of the profile, as much as signing. Now the ordinary verifier runs once with a `SignatureVerifier` that only lists the
signatures, and the result is released after those pass.

| Version, alternated at 40,000/s offered | CPU per append |
|---|---|
| Paths hashed twice | 52.1, 49.4, 53.3 µs |
| Paths hashed once | 46.0, 46.9, 48.9 µs |

The second version also has the failover change of [client-failover.md](client-failover.md), which removes retries, so
these runs do not show the gain of either change by itself.
