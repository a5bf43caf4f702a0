# Following a migration in the SDK

[client-core.md](client-core.md) describes what replaced this design.

## Problem

A client stores its bucket's primaries and works without the ledger. After a migration it must reach the new set with no
error, whether the old set answers, lies or is gone, and the write path must not pay for that.

## Options

| Option | Result |
|---|---|
| The old primary's refusal names the new set | Not built. It needs a ledger proof in every refusal, and does nothing when the old set is gone. |
| Clients poll or subscribe to the ledger | Not built. 3 million clients would load the ledger while nothing moves. |
| Any hint makes the client ask the ledger | Chosen. A refusal, a seal or an unknown epoch asks at once. Silence asks at the third attempt, at most 320 times per second and client. |

The ledger's answer resets each pending append of the bucket to its first attempt, in submission order. A retry would be a
takeover, and make the new primaries compete for their first round. A reply of an unknown epoch is dropped and requested
again, which keeps the reply verifier free of I/O; the provider answers the repeat from its log.

A fresh read accepts three answers without the ledger only if none is a seal or of another epoch.

## Measurements

`scenario migration`, each provider on its own virtual machine. One TCP stream between two of them carried 47 MB/s, and a
direct write to their disks 1.8 GB/s.

| Bucket | Provider cores | Migration | Slowest write | p99 before | Peak memory of a new primary |
|---|---|---|---|---|---|
| 5.0 million entries, 0.69 GB | 2 | 68 s | 87 ms | 53 ms | 183 to 196 MB |
| 162,500 entries, 10 GB, growing by 12 MB/s | 4 | Over 257 s | 174 ms | 68 ms | 167 to 177 MB |

The first is limited by entries, at 73,000 per second, and not by bytes.

## What failed

**The stall detector.** `migrate` stops waiting after a time without progress. Progress was first the copied size, capped at
the bucket's size at the request, so that a primary which follows the tail could not hide another that is dead. In the 10 GB
run the bucket grew by 3 GB during the copy. `migrate` returned `Unavailable` 45 s after the slowest copy passed the
original size, and less than a minute before the migration completed. Progress is now a new minimum of a primary's lag. The
providers were also slow to finish a copy that chased a moving checkpoint.

**Release after a disk loss.** Random faults with 3,000 migrations left 75 of 200 buckets with unreleased former primaries.
A provider never finished its recovery if it had left a bucket, so the ledger never challenged it. The checker's rule that a
migration must end with one set found this; no client saw anything. After the fix, the same three seeds had no violation.

**30,000 migrations at full size.** 60 providers on 20 machines of 4 cores, 5 ledger nodes of 2 cores, about 2.9 million
buckets, 40,000 writes/s to 600,000 of them, and 150 migrations per second. The p99 of other buckets was 172 to 187 ms before,
234 to 250 ms in the first 55 s and 178 to 182 ms in the next 60 s. Then one provider was suspended although no fault was
injected. A minute later storage challenges began to fail, and all 60 providers were slashed and evicted. 21,713 migrations
completed, and 6,681 writes timed out. The likely chain is that the ledger was overloaded, and challenge deadlines kept
running; that was not verified.

## Many buckets moving at once

In `scenario faulty-primary --behavior equivocate` on 8 cores, the eviction moves 50,000 buckets, and each write needs a lookup. 14,287 of 300,000 writes
timed out at 89434b2. A provider refused any lookup beyond 16, and each client repeated its append, with the blob, until its lookup got through.
Those repetitions took the CPU that the lookups needed, and the rate fell to 600 writes/s.

An operation now waits for its bucket's running lookup, and a provider runs 128 lookups and queues the others for 1 s. In one run with both changes,
no write timed out, and the slowest took 8.5 s. The ledger nodes then used over half of the machine, so a cheaper lookup is the next step. A provider
could cache the three providers' proofs, and fetch epochs' proofs in batches.
