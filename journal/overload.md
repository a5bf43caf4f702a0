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
of 100 ms. Six cores were idle.

## Sixty providers with reads

That load later had a p99 of 4.5 to 9 s. These runs of 6 to 7 s also sampled each thread's `schedstat` and the machine's steal time. They had
32 vCPUs without AVX-512. The latency of seconds has two causes, and neither is a feedback loop.

- **The host takes CPUs away.** With 7 cores of steal time, 18,000 to 20,000 writes/s were saved, with under 200 retries and under 0.05% of
  the rounds on the ledger. The load needs 26 cores, so it was above capacity, and the excess waited.
- **The generator was saturated.** The SDK had three tasks for its six threads, and those threads waited for a CPU as long as they ran. One run had a p50 of
  512 ms with no steal time in its sample and providers no busier than usual. The SDK now has one task for each thread.

| Variant | p99 of writes, ms | p99 of reads, ms |
|---|---|---|
| 89434b2 | 301; 225; 231 | 436; 336; 352 |
| The allocator never returns memory | 402; 199; 396 | 689; 292; 741 |
| c2cabb3, on a noisier machine | 1,445; 1,192; 7,072 | 1,659; 2,671; 10,953 |
| Six client tasks | 1,050; 141; 147 | 1,529; 195; 204 |
| Three tasks, and `max_step_interval` of 14 ms | 462; 205; 479 | 1,015; 323; 784 |
| The same with 8 ms | 5,321; 968; 894 | 7,998; 2,127; 2,007 |
| Three tasks, and `SCHED_BATCH` for all processes | 8,657; 3,778; 5,204 | 13,063; 7,678; 8,951 |
| **1a72ddb, with six tasks, on a third machine** | 214; 126; 141 | 305; 171; 195 |
| Without reading a fresh head while the peers answer | 211; 131; 308 | 311; 178; 469 |

So the target of 100 ms is missed, and the early read gains nothing beyond the noise. The shards and their connections use 17.4 cores, the generator 4.8, the
read threads 2.2 and the syncs 1.0. Between 5 and 6 stay idle while threads wait, for an unknown reason.

Serving reads on the shard's thread was not built. A bucket of this load is written every 5 s and the journal keeps about 1.3 s in memory, so most reads
need the disk, and `pread` is a third of the read threads' time. The estimated gain was one core, at the price of disk reads that block rounds.

## Thirty seconds of overload

| Defect | Change |
|---|---|
| 1,136 writes were admitted just before their timeout, and abandoned with a receipt. | The first receipt restarts the timeout. |
| A client with 500,000 pending operations saved nothing, with its sockets unread. Each operation had a timer every second, and all due timers ran after every 1,024 inputs. This cause is from reading the code. | The timer slows to 4 s, and queued input goes first. That run was not repeated. |
| An operation that one primary kept refusing never waited for a throttled one (simulator seed 27925 with `--collapses`). | Its second of waiting starts again after each refusal. |
| Attempts that waited for a quorum held a client's whole limit, which grew only with answers (seed 488 with `--migrations --collapses`). | The limit doubles every 2 s without a refusal. |

```sh
bucketlog-bench run --providers 6 --ledger-nodes 3 --buckets 50000 --server-cpus 0-1 --generator-cpus 2-7 \
  --read-fraction 0.28 --timeout 10s --duration 30s --concurrency 1500    # then --rate, at 3 times its operations
```

At d12762e on 8 vCPUs with AVX-512, the capacity was 6,649, 5,445 and 7,793 writes/s, and the run after each saved 5,928, 7,043 and 7,009. That is 89%, 129% and 90%; the
second capacity was too low. The ledger decided at most 0.21% of the rounds, and there was no violation. An earlier run with 4 cores for each side saved 79% of
a capacity that was measured for 10 s. Its generator was saturated, because a waiting operation still costs the client time.

## Separate devices

[The admission controller](admission-controller.md) has since replaced these rules and the read quota.

Separate devices have no backlog to limit, and **their overload still costs more than the excess**. Three providers had a machine of one core each, and
saved 1,530 writes/s from 200 sessions/s with a p50 of 92 ms. These are single runs of 25 s at 600 sessions/s, with `source_cpu_percent = 0`.
The machines' tunnels and their hosts left a provider a quarter of its core.

| Variant, each added to the one above | Writes/s, about | Appends that one provider refused in 21 s |
|---|--:|--:|
| None | 700 | 76,000 |
| After two primaries report overload, a device waits for the operation's age, up to 4 s. A refused handshake is held for 2 s. | 950 | 35,000 |
| An overloaded provider gives handshakes 3% of its threads instead of 30% | 850 | 31,000 |

The second variant saved almost nothing for 15 s after the arrivals ended, for an unknown reason. The third kept saving, and was adopted with 5%.
A session opened about 10 connections, and lookups saturated the ledger's 2 cores. A confirmed epoch now postpones the next lookup by 4 s, which was not measured.

A refusal costs two packets and a wake-up that nothing shares, and a device repeats an admitted write after 180 ms although the provider aims for 500 ms. Untried: a
target latency below the devices' timeout, and one refusal that pauses all of a device's operations.

Commit 11621cb admits fewer devices as soon as the runtime's timers are 25 ms late, restores the share over several seconds, and holds a refused handshake for 4 s.
Three providers shared one core of an 8-vCPU machine, without tunnels, and each had a third of the usual share. They sustained 2,500 writes/s, which is a lower bound of their
capacity. Devices then offered 4,800 for 20 s, with a timeout of 10 s. Each figure is one run on one of three machines.

| Variant | Writes/s | Retries |
|---|---|---|
| **The adopted rules** | 2,259; 2,680; 2,374 | 150,000; 118,000; 106,000 |
| Late timers lower the share to 0.8%; 1.5%; 3% | 1,843; 1,733; 2,123 | 9,000; 5,000; 13,000 |
| The same with 6% | 2,519; 3,037 | 42,000; 7,000 |

It was not adopted. The best share depends on the machine's speed, a low one loses a quarter of the throughput, and a mass reconnection was not tested with it. A share that
follows the measured rate of handshakes would need no such constant.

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
