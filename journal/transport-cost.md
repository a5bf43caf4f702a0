# The CPU cost of connections and links

## Problem

A real device's write shares nothing with another. In a profile of five providers with 3 threads each at 2,000 writes/s, system calls, TLS and the
runtime took 38% of their runtime threads' time, and about half of that was waking threads. With three saturated providers, the same parts took 15%.

## Changes

Commit 1a72ddb has a switch for each. Six providers had 3 cores each of a 32-vCPU AMD EPYC without AVX-512. The variants ran in this order, three times.

```sh
bucketlog-bench run --providers 6 --ledger-nodes 3 --buckets 6000 --sessions 500 --warm-up 3s --duration 4s \
  --server-cpus 0-17 --pin-providers --generator-cpus 18-31 --generator-threads 8
```

| Variant | Server CPU per write, µs | Devices' CPU, µs | TCP segments per second |
|---|---|---|--:|
| **All changes** | 1,552; 1,669; 1,614 | 535; 553; 532 | 34,000 |
| A receipt does not wait for the saved reply | 1,601; 1,684; 1,651 | 624; 661; 638 | 38,000 |
| A step wakes each link's task instead of writing | 1,661; 1,730; 1,656 | 560; 580; 533 | 34,000 |
| A shard yields after every step | 1,794; 1,792; 1,723 | 579; 575; 535 | 34,000 |
| AES-256 with SHA-384 instead of AES-128 with SHA-256 | 1,639; 1,685; 1,693 | 551; 573; 575 | 34,000 |

Not yielding saves about 10% of the servers' time. The delayed receipt saves 11% of the packets and 16% of a device's time. A provider that crashes within
those 50 ms leaves no receipt, and the device retries as it would anyway. The other differences of 2% to 4% have the same sign in each round, but are within the range of the runs.

None of this changes the cost of sixty providers with one thread each, which was 520 to 540 µs per write with reads before and after. Links also moved to the
devices' socket type, with one read buffer for each thread. That removed code, and was not timed by itself.

## Rejected without building

- *Decoding frames in the TLS buffer.* rustls 0.23 copies each record's plaintext in its unbuffered interface too, so it would save one copy of three. rustls and AES together are 3% at saturation.
- *A link for each shard.* It would multiply the packets, which are the largest cost.
- *Cheaper admission accounting.* It is at most 0.7% of a provider's time.

## Open

Sixty providers send 200,000 segments a second for 40,000 writes and 16,000 reads. A link carries too few messages for a step to combine many.
