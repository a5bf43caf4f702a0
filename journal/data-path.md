# A compact data path

## Problem

Three providers needed about 280 µs of CPU per 4 KiB write, and NATS JetStream about 170. A prototype with real signatures, TLS and syncs, but
without an index or fault handling (the **floor**), needed 132 without AVX-512. The estimate was that data layout explained up to 95 µs of the gap.

**That estimate was wrong.** The changes below gained about 15 µs at saturation. They gained more for one busy bucket: 30% in rate.

## Where the time goes

Share of the providers' CPU in call-graph profiles of 3 providers with 4 threads, 1,024 writes of 4 KiB in flight, and AVX-512. The machine was
busy. Each sample counts for the first row that matches any of its frames. The floor's column is from an earlier profile on an idle machine.

| Cause | `89434b2` | `245e125` | Floor, of 83 µs |
|---|--:|--:|--:|
| Signature verification and its cache | 24% | 21% | 41% |
| Allocation, copies, page faults | 15% | 15% | 8% |
| BLAKE3, SHA-256, signing | 10% | 12% | 17% |
| TCP, TLS | 9% | 8% | 12% |
| Index | 9% | 8% | None |
| Journal | 11% | 11% | 8% |
| Encoding and connections | 5% | 6% | 4% |
| State machine | 12% | 15% | 8% |
| Tasks | 4% | 4% | 1% |

Counts per write, summed over its three providers, from temporary counters under that load. The second column includes the changes to the store and the connections.

| | Before | `8adc7f1` |
|---|--:|--:|
| Allocations; their KB | 120; 216 | 82; 172 |
| SHA-256 compressions | 308 | 190 |
| Signatures verified in batches; batches; signatures made | 3.26; 0.25; 0.14 | 3.25; 0.26; 0.14 |
| Peer messages; their KB | 6; 12.0 | 6; 12.0 |
| Update records, beside 3 entry records | 7 | 7 |
| Visits to the bucket | 12 | 12 |

The state machine's hottest lines are the first reads of a bucket, its round and its candidate in each step. None has over 0.5%. A round waits
for milliseconds between its steps, while megabytes of blobs and verification tables pass through the cache.

## Each change

An idle 32-vCPU AMD EPYC virtual machine without AVX-512, 12 server cores and 30,000 buckets. Each variant had three alternating runs of 2 s, and each row
adds one change to the row above. `x/` in `4368382` has the variants and the commands.

| Change | Server CPU per write, µs | Writes/s, median |
|---|---|--:|
| None (`9c79b75`) | 264, 270, 279 | 37,500 |
| The index reuses a candidate's MMR nodes (`aa30794`) | 259, 274, 286 | 37,000 |
| Handlers get the results of batch verification, without the cache or a second hash (`f63fd51`) | 262, 271, 286 | 37,800 |
| Statements of one batch share the hashes of their paths (`c7ad3e9`) | 276, 266, 280 | 36,700 |
| Rounds and buckets come from pools (`8e31eb1`) | 254, 256, 276 | 39,200 |
| Shards decode and encode their own peer messages (`a458e89`) | 255, 256, 252 | 39,200 |
| **A step prefetches its bucket heads** (`245e125`) | 258, 256, 252 | 39,000 |
| A step also prefetches its rounds, and a single entry is decoded without a list | 244, 251, 261 | 39,900 |

Only the total of the first six is outside the noise. The last row is not, and was dropped. The path cache stays for its count of hashes;
this is the [second time](round-cost.md) that timing could not show its gain.

One bucket, with 4 threads per provider and blobs of 64 to 4,096 bytes, in three runs of 3 s:

| Variant | In flight | Writes/s | p99, ms | µs per write |
|---|--:|---|---|--:|
| `9c79b75` | 4,000 | 32,200; 28,900; 30,500 | 178 to 188 | 75 |
| `245e125`, which also hashes blobs in parallel and builds proofs without searching | 4,000 | 39,400; 38,900; 40,100 | 141 to 156 | 64 |
| A large round's checkpoint is sent at once, so that followers store it during the next sync. Dropped. | 4,000 | 38,600; 39,400; 36,300 | 131 to 160 | 64 |
| The same, and a bucket may queue 10,000 entries instead of 4,096. **8,192 was adopted.** | 8,000 | 44,300; 42,400; 42,800 | 438 to 449 | 67 |

A bucket's round is still a chain: the proposer's disk, the link, the follower's verification, its disk, and the commit. Overlapping them needs
entries that travel ahead of their proposal, which was not built.

## Fuller verification batches

A batch has 13 signatures on average. With AVX-512, a signature then took about 18 µs in a provider, against 6 µs in a benchmark of batches of 32.
So a shard that waits for a sync was made to wait for more input too. Same method, at `245e125`:

| Syncs at least | A shard that waits for a sync steps | µs per write | Writes/s |
|---|---|---|---|
| 4 ms apart | On any input | 258, 256, 252 | 39,000; 38,700; 39,800 |
| 4 ms apart | On 64 inputs, or when the sync ends | 234, 245, 236 | 34,700; 35,000; 35,100 |
| **2 ms apart** | **On any input** | 243, 253, 255 | 44,700; 42,900; 42,200 |
| 2 ms apart | When the sync ends | 246, 264, 264 | 36,800; 34,600; 34,700 |

Input that waits for the end of one sync misses the start of the next, so the rate falls by more than the CPU time.

## Why the gain is small

- At `89434b2`, one thread per provider took 202 and 214 µs per write in the two undisturbed runs, and four threads 274 and 283. That suggested
  a cost of sharing memory between cores, and led to decoding in the shard. But the load generator's own time per write also rose between those runs, from 55
  and 64 µs to 70 and 72. So much of the difference between thread counts is probably the machine: its virtual CPUs slow each other down.
- Without AVX-512, the three writer signatures alone take over 60 µs. The library's cheaper method starts at 95 signatures, and a shard
  rarely has that many with 1,024 writes in flight.

At `7eda8e0`, three alternating runs of 6 s with 100,000 buckets took 276, 275 and 242 µs, against 293, 299 and 264 for `678d78e`. The floor took 134 to 135 in the
same runs, so the machine does not explain the gap to it. Untested differences are that its shards own their sockets and journals, and reuse their buffers.

## Not built

| Option | Reason |
|---|---|
| Messages that borrow from their frame | Decoding is 3.6% of the profile. A small candidate would also keep a whole frame in memory. |
| A separate allocation for a contest's state | Yields and plain co-signatures are boxed already. |
| One journal record for the entries and the vote | The votes' own records are 1.9%. |
| Fat LTO with one code generation unit | The build had not finished after 400 s. It [once gained 4%](step-pacing.md#what-did-not-help). |
| Signing a checkpoint again in the batch that next goes to each follower | With many providers, it would save up to 2 of a write's 8 verifications. It changes when a co-signature is made, so it needs the model check first. |
