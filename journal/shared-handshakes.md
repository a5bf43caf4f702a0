# One handshake for a refused device's operations

## Problem

At three times the capacity in new devices, [71% to 81% of it was saved](device-backlog.md#result), and 85% is required. Each excess session caused eight refusals, where its backoff explains under six.

The earlier guess was that admitted devices tried other primaries. The cause was in the refused ones: when the backoff ended, each waiting operation connected to the primary that *it* had tried least recently, so a device opened
two or three connections at once. Now an operation joins a connection that another one has opened since its own failure there. That applies only for 30 s after a refusal.

## Measurements

Three providers shared one core of an idle 32-vCPU AMD EPYC machine without AVX-512, and the ledger had another. Four runs shared the machine, on separate CPUs.

```sh
benchmarks/device_overload.py --normal-rate 180 --peak-rate 1080 --recovery-seconds 14 -- \
  --providers 3 --server-cpus 0 --ledger-cpus 2 --generator-cpus 3-7
```

The capacity is taken as 360 sessions per second, or 2,880 writes, as before. It is not sharp: p99 was 155, 167 and 1,975 ms at 360, and 191, 292 and 1,582 ms at 400. No run had a violation or a lapsed receipt.

| Variant | Writes/s | Share of 2,880 | Connections per session | p50, ms | Time until p99 is normal, s |
|---|--:|--:|--:|--:|--:|
| Before | 2,183; 2,078; 2,435 | 76%; 72%; 85% | 6.1 | 200 to 205 | 9; 8; 9 |
| **One handshake** | 2,752; 2,587; 2,482 | **96%; 90%; 86%** | 4.2 | 190 to 193 | 9; 9; 9 |
| Also a gate that closes at steps of 35 ms instead of 25 | 2,664; 2,785; 2,791 | 93%; 97%; 97% | 4.1 | 261 to 271 | 8; 8; 8 |
| Also a wait of 5 to 10 s, instead of 1 to 2, after the second refusal | 3,153; 2,831; 3,238 | 109%; 98%; 112% | 3.4 | 197 to 203 | At least 14 in each |

With a peak of 35 s, the first two rows saved 2,356, 2,397 and 2,602, against 2,513, 2,776 and 2,984 writes/s.

The last two rows changed only those constants, and lost. The later gate gains about 5%, which is within the spread of the runs, for 40% more latency. The longer wait misses the recovery of 10 s.

## What stands in the way of 95% and 3 s

- The listeners still took 28% of the providers' CPU time, in one profile on a busy machine. A refusal without a task [was estimated](device-backlog.md#not-built) to save a third of a refusal's cost.
- The sessions of the peak last 8 s, so the load stays at the capacity for that long.

`appends_of_different_ages_share_one_handshake_after_refusals` tests the rule.
