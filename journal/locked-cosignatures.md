# One round trip between providers

## Problem

A write took two round trips between providers: votes, then co-signatures. [Signing the root with the vote](round-protocol.md) was
rejected, because a follower would sign the roots of proposals that lose.

## Design

A follower signs `(checkpoint, proposer, key)` with its vote. The proposer can derive the key only from the other follower's
[vote tag](vote-tags.md). No voting rule changed.

| Question | Options | Outcome |
|---|---|---|
| How the proposer gets the signature | A second path and a digest of the key in each vote, as in the prototype. **The lock as the vote's sibling leaf.** | The vote's path starts with the lock's hash, so the proposer tests a key with one hash. A vote grows by 3 bytes. |
| Salt | A random value in the vote. **The secret of the follower's link to the proposer.** | Without a salt the other follower knows the key, and can show an honest signature on a losing root. The link's secret costs no bytes. |
| Encoding | A new version of every container. **A flag in the `is_sealed` byte.** | Existing checkpoints keep their bytes and hashes. |
| File versions | Always 2. **The lowest that can express the file.** | Each file has one valid form, and earlier verifiers accept what they can check. |
| The proposer's second sync | Drop it. **Keep it.** | After a restart the proposer must know whether it may yield. |
| The proposer fails after answering, and the ledger is down | Followers co-sign on three votes. **The client supplies the checkpoint.** | The first is unsafe: a follower that votes twice can make an honest proposer yield. |

The price: two colluders can fork without two conflicting plain signatures of either. The two checkpoints are evidence that names nobody.

## Measurements

Three alternating runs of `9154d6e`, with locks switched off in the other variant, on an idle 32-vCPU AMD EPYC without AVX-512, with shared connections.

| Load | Two round trips | One |
|---|---|---|
| 60 providers, 100,000 buckets, 40,000 writes/s for 5 s: p50 | 99, 74, 70 ms | 59, 59, 50 ms |
| The same: p99 | 158, 119, 169 ms | 135, 108, 82 ms |
| 3 providers, 4 KiB, 1,024 in flight: writes/s | 39,900; 35,800; 32,700 | 39,800; 37,600; 35,000 |
| The same: server CPU per write | 271, 293, 319 µs | 267, 278, 298 µs |

The gain is mostly latency. The parent of `153625a` is the last commit with two round trips, which remain the fallback.

## What the checks found

The first checker looked for locks only in messages that announce one. In seed 2666 a follower's first vote was not sent, because its link
was down. The repeated vote announced no lock, but still contained it as its sibling, and the Byzantine proposer used it. The protocol was
right and the checker incomplete. It now treats every vote, in any message, as a possible lock.

The exhaustive model computes real tags to decide which key fits which lock, so it checks that a tag binds both incarnations.
