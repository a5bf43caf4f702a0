# Spacing a client's append messages

## Problem

The SDK sent each append as soon as its stream was free. At 40,000 writes/s over 60 providers, that is one TLS record, one
system call and two task wake-ups per write, while a provider reads its sockets only about every 20 ms.

## Options

One 5 s run each on an idle 32-vCPU AMD EPYC virtual machine without AVX-512:
`bucketlog-bench run --providers 60 --buckets 200000 --rate 40000 --warm-up 2s --duration 5s --generator-threads N`.

| Interval after a small message | Generator threads | Client CPU per write, µs | p50; p99, ms |
|---|--:|--:|--:|
| None | 6 | 82.5 | 94; 168 |
| **A sixteenth of the append latency, at most 4 ms** | 6 | 73.0 | 78; 142 |
| The same | 2 | 63.0 | 106; 214 |
| An eighth, at most 8 ms | 2 | 58.9 | 87; 196 |

Two threads use less CPU, but each has more than a core's share of work when the scheduler delays it, which shows in the p99.

The interval follows a message instead of preceding it, so a single append and a caller that waits for each result are never
delayed. Sending only when a reply arrives, as Nagle's algorithm does, was rejected without a run: replies leave at the start
of the provider's pause, so every append would miss one step.
