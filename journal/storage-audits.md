# Finding a provider that has dropped blobs

## Problem

Most owners are offline, so providers must audit each other. A provider has 150,000 buckets of very different sizes, may
keep nothing per idle bucket, and healthy ledger traffic must stay under 100 KB/s. A sample with its proofs is about
2 KB, so 8 samples/s for each of 60 providers would put 1 MB/s on the ledger. Routine audits have to stay off it.

## Choosing the bytes

| Option | Result |
|---|---|
| A random bucket, then a random byte | Rejected on paper. One 300 GB bucket is 0.7% of 45 TB, and would get 0.0007% of the samples. |
| A random journal position | Rejected on paper. Constant cost and uniform over bytes, but it needs a backward search for the record's header, and most of a journal of small blobs is update records. |
| A weighted reservoir from a periodic scan of all buckets | Rejected on paper. Its cost grows with the number of idle buckets. |
| One page of the bucket list per second, with samples at exponential distances | Chosen. Uniform over a pass, constant cost, no memory. |

The page comes from a range scan of the index. Looking up 512 buckets would cost about 20 ms per second at the store's
measured 14,000 to 28,000 point reads/s, which is 1.2 cores for 60 providers, and would evict active buckets from the cache.

## From a failed audit to a verdict

The first design challenged the whole bucket with fresh positions. That discards what the audit found: 64 samples hit
a 0.1% loss with probability 6%. A challenge therefore names a byte range, and an auditor names the entry that failed.

A second draft escalated only the first failed entry of an audit. A cheat can refuse the whole audit, so that an entry
which it does hold is blamed, and pass. Every failed entry is now challenged. The SDK does the same with the positions of
a failed request.

Targeted challenges would let a cheat read any byte from an honest peer if answers were published. The ledger is
trusted, and its leader already strips signatures before Raft, so it verifies an answer there and replicates only the
challenge's digest. A public chain could not do this; it would need a proof of retrievability that hides the bytes.

## Deadlines

Counting plain ledger uptime slashes a provider that was killed. Closing the challenge without penalty when the provider is
offline lets a cheat switch off for 30 s at each challenge. So the clock counts only online time, and the challenger gets a
verdict without penalty after 30 s, while the challenge stays open for the provider's return.

A new incarnation cannot be told from an evasion: an honest provider may be killed and wiped within a second of a
challenge, and a cheat can imitate any pattern of heartbeats. It is excused, but from an allowance.

## Evicting everybody

The first version slashed and evicted all 60 honest providers in a run with no fault: 2.9 million buckets on separate
machines, 40,000 writes/s and 150 migrations/s, with 2-core ledger nodes. The ledger became overloaded, and 860
challenges of joining primaries expired within a minute. Each eviction started a repair, which added load and challenges.

No provider logged a failed answer, and heartbeats were late but arrived. A provider then learned of a challenge through a
linearizable query, which it retried silently, so the likely cause is that reads starved while writes, and with them the
deadlines, went on. Three changes follow:

- A challenge arrives in the feed and in each heartbeat's reply, so answering needs no read.
- The deadline runs only for 1.5 s after each heartbeat. It is counted in the provider's round trips to the ledger.
- A joining primary's challenge is repeated up to 20 times. Withholding the release is enough to protect the data.

A cap on evictions per interval was considered. It would still evict some honest providers, and would let cheats shield
each other.

The failure has not been rerun at its scale. After the changes, on one machine, 900 migrations in 90 s with a ledger whose replies were
delayed by 3 s produced no verdict.

## Cost

Under a load average of 80, a comparison of throughput with and without audits cannot resolve 1%. Audits run at a constant
rate, so the CPU of idle providers was measured instead, over 30 s: 12 providers used 0.096 cores with audits and scrubbing
and 0.037 without. Without scrubbing alone they used 0.098, so the scrub's floor of 64 KiB/s is below the noise.

Audits added 27 MB to each of 12 providers, and 23 MB to each of 3. So it is not the connection per peer. The heaps of the
extra blocking threads and the index's block cache are the likely causes; neither was isolated.

Extrapolating from 12 providers predicted 0.5 cores for 60. The measurement was 1.46 with audits (load average 130) and 0.33
without (load average 69), and 52 MB more per provider. That misses the goal of 3% of a 32-core machine. The rate of audits
per provider is the same, so the excess probably belongs to the 3,540 gRPC connections that audits keep open, each pinged
every 5 s. Audits now travel on the peer links, which exist anyway. With 60 providers at 200
writes/s on an otherwise idle 8-vCPU VM, in two runs each:

| Audits and scrubbing | Cores of all providers | Resident memory per provider |
|---|---|---|
| Off | 1.58, 1.58 | 42 MB |
| Over gRPC (80a4077) | 2.07, 2.25 | 55 MB |
| Over the links, with one blocking read per answer in place of two | 1.93, 1.90 | 46 MB |

So the connections were about 40% of the cost, and not all of the excess. The earlier 1.1 cores were measured under a load average of 130.

Against a build without the auditor, the scrubber, the vote sample and the anchors' leaves, 60 providers on an idle 32-vCPU VM saved 57,387, 59,520 and
58,997 writes/s in place of 60,097, 60,119 and 60,785. That is close to the limit of 3%. A profile of idle providers is 55% kernel, mostly thread wake-ups.
Preparing a tick's audits in one blocking call, and scrubbing a small store less often, are untried.

## Challenges by a cheating primary

One cheat could have an honest primary slashed while the third was down. Tests reproduced two ways:

| Attack | Fix |
|---|---|
| Withhold the co-signature, and challenge the other signer on that checkpoint. It has no lag allowance, and could not finish the round. | A provider applies the challenge's checkpoint before it answers. |
| Challenge a lagging primary, and refuse its fetches. After 3 s it declared the range lost, which fails the challenge. | It declares no refused range while a challenge on the bucket runs. A challenge that starts between that check and the declaration still fails. Excusing it on the ledger would let a primary that never co-signs fetch on demand. |

Two colluding primaries could still have the third one slashed. [false-blame.md](false-blame.md) closes that, and the race.
