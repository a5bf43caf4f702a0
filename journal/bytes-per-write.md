# Disk bytes per bucket and per write

## Problem

At full size, [0.4 used 24 GB after the setup where 0.3 used 19](data-plane-against-0.3.md), took 160 s for it instead of 92, and read 129 MB/s throughout. With either
release, the shared disk stalled in the middle of the load, and those stalls set p99.

## Causes

The records of 11 of 60 providers were counted by kind and length, after a run with 200,000 buckets on an overloaded machine, whose signatures have longer paths. Each primary journaled these bytes:

| Record | Before | Change |
|---|--:|---|
| A new bucket, and then its limits | 2 x about 270, and as much again in a footer | One record of 247 |
| An entry, with 970 bytes of blob | 1,185 | None |
| A proposer's vote, and its decision | 2 x about 290 | About 170 each, which like the next two is arithmetic |
| A follower's vote, with the proposer's | About 635 | About 440 |
| A checkpoint | About 900 | About 800 |
| Padding and anchors, per write | About 210 | None |

| Symptom | Cause | Fix |
|---|---|---|
| 5 GB more after the setup | [Footers](footers.md) copy both records of each of 9 million replicas. | One record. The feed passes the first limits with the bucket. |
| The setup's time | The generator fetched 9 million [writer keys](writer-authenticators.md), each with a signature and its check. | It derives them from its own cluster's key files. That removes about two thirds of the difference. |
| The reads | Each 64 KiB step of the scrub evicted the segment's pages and read 2 MiB. With the scrub off, reads fell from 55 to 4 MB/s. | The scrub follows its interval. Reads are 4 MB/s. |
| The stalls | The virtual disk itself, as [the probe](#the-disk-stalls-by-itself) shows | Fewer bytes only postpone them. |

## Each change

These are runs of 60 providers at 40,000 writes/s on idle 32-vCPU machines without AVX-512. The first row has 300,000 buckets, and the others 100,000.

| Version | Journal bytes per write | Disk writes, MB/s |
|---|--:|--:|
| Before | 8,463; 8,407 | 417; 427 |
| The compact encoding | 7,605; 7,550 | 388; 400 |
| The same, with [a longer delay of checkpoints](shared-signatures.md#a-longer-delay-on-busy-links) | 7,633; 7,617 | 429; 421 |

The journals account for about 305 MB/s of that. Most of the rest is the file system's metadata, because a sync of a growing file takes 3.5 requests. The last row's rise is attributed to zero
fill: a batch now has about 40 KB, so its mean often fell below the limit of 32 KiB. That limit is therefore halved while syncs are over 5 ms apart, where
[zero fill was never faster](journal-writes.md#what-a-sync-costs-and-what-does-not-help). Only a test of byte counts shows that change by itself.

`bucket_and_write_take_few_bytes_of_the_journal` bounds the counts.

## Full size

Three alternating runs of 0.3 and `975befc2`, by [the same method](data-plane-against-0.3.md#method), without AVX-512. No write was unsaved, and the checker found no violation.

| Measurement | 0.3 | `975befc2` |
|---|--:|--:|
| p50, ms | 59; 67; 98 | 45; 34; 36 |
| p99, ms | 968; 915; 4,235 | 1,004; 389; 324 |
| Server CPU per write, µs | 464; 445; 451 | 419; 448; 435 |
| Disk use after 1 s, GB | 18.7; 18.7; 18.6 | 18.3; 18.2; 18.2 |
| Its growth, GB | 12.2; 12.1; 11.5 | 11.3; 11.4; 11.3 |
| Journal bytes per write | 8,747; 8,337; 8,362 | 7,663; 7,611; 7,587 |
| Disk writes; reads, MB/s | 432 to 454; 4 to 5 | 442 to 449; 4 |
| Setup, s | 94; 94; 92 | **120; 113; 118** |
| Providers' resident memory, GB | 8.5; 8.6; 8.7 | **9.8; 9.6; 9.5** |

The third run of 0.3 completed only 37,500 writes/s. **The disk's write rate did not fall.** The providers now sync about 115 times a second instead of about 75, and each sync writes metadata. With 100,000 buckets the
rate is about 355 MB/s. The difference was not counted, and neither were the causes of the longer setup and the larger memory.

## The disk stalls by itself

A script with no part of Bucketlog had 60 threads each append to its own file with direct I/O and `fdatasync`, 100 times a second, at 440 MB/s in all. This is each second's p99 in ms, from one run:

```text
40 2 2 2 2 4 2 8 4 3 3 2 2 2 2 3 3 2 2 1185 964 190 560 475 475 682 661 868 848 305
```

The stall starts in second 19, after 8.4 GB, as it did in all three earlier runs of P1. Later runs of P1 stalled between seconds 2 and 24. So it is no periodic work of the providers. A host cache that fills would explain it, and cannot be observed from the
guest. That is very likely also the stall of a second that 0.3's documentation reported.

## What failed, or was not built

| Option | Outcome |
|---|---|
| The bucket's ID only once in a record with its info | A test failed: the second copy names the bucket whose first record is damaged. It stays, for 32 bytes. |
| LZ4 over each record | Not built. By arithmetic it removes only the repeats, about 90 of a follower's 200 bytes, and adds a cold table to each call. |
| A signer's index in place of its key | Not built. It saves 64 bytes of a checkpoint, and a record could no longer be read without its bucket's epoch. |
| Signatures that several records share | Not built. On sparse links, few records of one batch have the same one. |

The wrong guess was that encodings could halve a write. Of the 2,500 bytes that remain per primary, 970 are the blob, and about 1,250 are hashes, keys and signatures that a proof or a recovery needs.
An empty bucket also takes about 800 bytes on each ledger node, which is unchanged.
