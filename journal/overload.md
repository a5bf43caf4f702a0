# Staying useful under overload

## Problem

A burst of 60,000 writes/s at a cluster that saved 16,000 ended with 7,326 lapsed receipts, and ten retries for each saved
write. The simulator's overload test passed, because it has no CPU cost and no SDK.

## Causes and changes

The first guess for the lapses was a deadlock, since nothing was saved for 30 s while the nodes were idle. The error texts
showed that the test machine's disk had filled. There were four separate defects.

| Defect | Change |
|---|---|
| Each shard queued 8,192 entries, about 6 s of work. Clients gave up on a primary after 4 s, and the rival proposals sent up to 35% of the rounds to the ledger. | The provider admits what it saves in 500 ms (`service/overload.rs`). It refuses before the shard sees the request. |
| The SDK retried every refused append once a second, however many were pending. | A retry waits while its provider has 1,024 unanswered appends. |
| Retries then went oldest first, so 228 writes got a receipt less than 100 ms (in the examples shown) before their caller's timeout. The checker counts those as lapsed, and was left alone. | A deferred retry is dropped in the last eighth of the timeout. |
| When all disks reached `min_free_bytes` together, followers refused proposals that had receipts. A leader with two full followers also kept issuing more. | Accepted entries may use half of that margin. A leader refuses writes while both followers have supported nothing for a retry interval. |

## Measurements

Six providers on 4 cores, at 3 times the capacity measured just before on the same virtual machine, for 10 s. Each row is one
run, on a different machine or at a different time. The first two changes were measured only together.

| Version | Capacity | Saved during the peak | Retries per saved write | Rounds decided by the ledger | Lapsed | Memory |
|---|--:|--:|--:|--:|--:|--:|
| Without the first three changes | 12,800 | 61% | 9.0 | 35% | 22,775 | 2,527 MiB |
| The same | 15,600 | 80% | 5.4 | 20% | 0 | 2,360 MiB |
| Limit and retry window | 16,400 | 83% | 0.6 | 2.9% | 228 | 1,410 MiB |
| The same | 12,600 | 96% | 0.7 | 6.3% | 0 | 1,383 MiB |
| All changes | 10,600 | 97% | 0.6 | 1.0% | 0 | 1,286 MiB |
| The same, with a timeout of 20 s that 93,046 writes reached | 10,600 | 99% | 0.5 | 0.6% | 0 | 1,220 MiB |

"Lapsed" includes writes whose caller timed out less than 30 s after the receipt. The retry window helps only a client with many
pending appends, such as the generator. Millions of separate clients have only their backoff, which was not measured.

## Reads, and a client's backlog

With the device protocol, overload with 28% reads collapsed again, for two reasons.

- **Reads were bounded only by memory.** All of them were served, and writes got what was left.
- **The new client core had no retry window.** It repeated every refused operation about once a second, with its blob.

A provider now admits a quota of reads for each step of its shards, and the client keeps no more attempts in flight at a provider than that
provider last accepted. Six providers on 4 cores of an idle AMD EPYC without AVX-512, with shared connections and a timeout of 10 s. The capacity
with `--concurrency 3000 --read-fraction 0.28` was 16,400 writes/s, and three times that mix was offered for 15 s. One run each, at b0d969a
with parts switched off:

| Variant | Saved, of capacity | Reads served | Retries | Violations |
|---|--:|--:|--:|--:|
| Both changes | 94% | 145,000 | 35,000 | 0 |
| Without the read quota | 66% | 287,000, which is all | 32,000 | 0 |
| Without the client's limit | 65% | 109,000 | 6,343,000 | 5,915 |
| Both, with a target latency of 200 ms instead of 500 | 88% | 113,000 | 37,000 | 0 |

The ledger decided under 0.05% of the rounds in each. The violations were not listed; those of a similar run were receipts just before the
caller's timeout, as above.

Two other signals for shedding reads were considered. *While appends are refused* was tried, and acts too late: the limit on appends starts
at seconds of work. *A limit on reads in flight* can be filled by reads that wait for a round. A step's length shows a lack of CPU directly.

Appends above 128 KiB have a second limit, counted in bytes, because 256 of them, the smallest limit, are a second of a disk's time. Its
gain was not measured; `--interference uploads` is the load for it.

Sixty providers on one such machine no longer collapse with `--rate 56000 --read-fraction 0.28`: nothing failed, there were 172 retries, and the
ledger decided 0.1% of the rounds. But p50 and p99 were 116 and 286 ms for writes, and 104 and 404 ms for reads, in one run, against a target
of 100 ms. Six cores were idle. The suspects are [step pacing](step-pacing.md), which a read passes up to five times, and disk reads that delay
syncs. Neither was tested. Overload by separate devices, which have no backlog to limit, was not measured on real processes.

## What the simulator's test detects

`three_times_the_capacity_costs_only_the_excess` offers 600 writes/s for 8 s to providers that save 200, with the real client core. Each row
restores an old behavior, at efdeede.

| Variant | Entries saved | Rounds decided by the ledger | Test |
|---|--:|--:|---|
| **None** | 1,691 | 0 | Passes |
| Timeouts do not follow the load | 848 | 667 | Fails |
| A retry is a takeover | 1,584 | 142 | Fails |
| Forwarded entries have no margin | 1,613 | 27 | Fails |
| A queue of 8,192 entries | 1,406 | 9 | Fails |
| The client has no limit | 1,684 | 0 | Passes. `backlog_of_one_client_causes_fewer_retries_than_writes` fails, with 48,340 retries. |
| The client's timeout ignores the median latency | 1,669 | 0 | Passes |
| All of these | 720 | 536 | Fails |

So it reproduces the collapse. It has a fixed queue limit, so it covers neither the adaptive limit nor the read quota.

## Rejected without building

- *Refuse while the vote latency is above a target.* The signal arrives a queue length late, so the queue would overshoot by
  the overload factor.
- *Shrink the limit by a constant factor while latency is high.* For the same reason it would fall to its minimum. Setting it
  to the measured rate times the target has no such memory.
- *Use the mean latency.* The 5% of buckets that wait for a ledger election would throttle the others. The median does not.

## Open

A saturated provider caught up at about 180 fetches/s. With limited attempts and more fetch slots (81d20ed), one with 8 cores under
13,300 writes/s makes 2,600 fetches/s. Over half of them are for buckets that have fallen behind again.
