# Connections without tasks, and the copies of a blob

## Problem

Each link and device had a Tokio task, and its inputs and replies crossed threads through channels. [Workers](workers.md) that those tasks fed were slower than the shards' tasks before them.
Outside rustls, the kernel and the store, a large blob was copied 9 times: three times as it arrived at the leader, twice into frames, and twice at each follower. Three of those went into memory that had just been zeroed.

## Design

A connection is a non-blocking socket with a rustls connection, which a worker visits. The runtime completes the handshake and hands it over.

| Subject | Choice | Rejected |
|---|---|---|
| Writing to a link | The thread that flushes also encrypts. If another has the socket, it sets a flag and leaves, and that thread writes. | Passing messages to the link's partition, which adds a wake-up to each hop. Waiting for the lock. |
| Decoding a link | Its reader decodes from rustls's plaintext, and routes inputs. | Decoding in the bucket's shard, which needed a header per message and a copy of each frame. |
| A device's reads | They stay futures, which the worker polls with the connection's waker. | A task for each, which crosses threads twice. A second implementation beside gRPC's. |
| A chunked append | Its blob is a slice of the message's buffer, which is at most 640 bytes longer. | A new frame format for devices. |
| A download | A visit writes about 2 MiB, and then wakes itself. | Writing until the socket is full, which could stop rounds for 16 MiB. |
| A link through an HTTPS proxy | A second rustls connection under the first. | `rustls::Stream`, which does not read while it cannot write. |

A blob over 16 KiB is now copied once at each provider, from rustls into its final buffer.

## Measurements

[The workers' entry](workers.md#each-change-by-itself) has 4 KiB writes before and after this change: 289 to 317 µs against 273 to 281 at saturation, where the shards' tasks took 264 to 269.

With real sizes and 256 writes in flight, one profile each on a loaded machine with AVX-512 gave these µs per write. The second column also includes the workers, which account for the smaller signature checks.

| Cause | Before | After |
|---|--:|--:|
| `memmove` and `memset` | 85 | 51 |
| The allocator | 42 | 23 |
| Page faults and the kernel's page allocation | 46 | 15 |
| Scheduling | 89 | 56 |
| Signature checks | 92 | 42 |
| All | 808 | 563 |

The whole data plane, with writer authenticators and bulk disks, against release 0.3 on an idle machine, in three alternating runs of 4 s. That machine has no AVX-512, and each cell is the servers' µs per write:

| Load | 0.3 | Now | Ratio | Target |
|---|--:|--:|--:|--:|
| 4 to 256 KiB, 1,024 in flight | 777, 790, 812 | 663, 692, 707 | 0.88 | 0.6, **missed** |
| The same at 4,000/s | 1,605, 1,610, 1,671 | 1,409, 1,446, 1,455 | 0.90 | |
| 500 new devices per second | 1,628, 1,672, 1,747 | 544, 558, 601 | 0.33 | 0.5, met |

The devices' p50 rose from 5 to 15 ms, with the workers' step interval. In the first load the disk limited both versions. Three times the payload was 2.5, 1.6 and 1.7 GB/s, and `dd` wrote 1.4, 2.4 and 2.0 GB/s
just afterwards. That is at least 68%, but the disk's rate varied too much for a firm figure, and 4 s is no sustained rate.

An idle subscriber takes 8.0 KB of the providers' memory, against 9.3 KB before. That is the difference between 15,000 subscribers and one, in one run each with `MIMALLOC_ALLOW_THP=0`.
With huge pages, the baseline varied by more than the subscribers take.

## Not built

These are shares of a profile of real sizes with four workers, on the loaded machine.

| Idea | What it could save | Why not |
|---|--:|---|
| A pool of blob buffers | 1.0%: 0.7% in the allocator and 0.3% in page faults | mimalloc already reuses them. The plan expected 150 µs from the pool and the copies together. |
| TLS records without rustls's buffers | About 3.5% in copies and 1% in allocations | It needs our own record layer with key updates, or rustls's unbuffered interface for the handshake too. |
| A lock-free link | 0.7% in waits for the socket | Too little. |
| Frames that state each signature once | Under 2% with separate devices, which is all encoding and decoding of peer messages | No prototype was built. A multiproof would add hashes. |
| A device in its bucket's partition | Nothing with one worker | Not measured with several. |

The kernel's TCP takes 14.5% of that profile, and the copy of a blob into the journal's buffer 1.2%.

## Slow device links

`cli_links.py` ran once each with CUBIC, before and after. Each cell is the time against plain TLS.

| Link and size | `put` | `get` | p50 of a note during the `put` |
|---|--:|--:|--:|
| 5 Mbit/s, 100 ms, 3 MB | 1.13x; 1.11x | 1.01x; 0.99x | 0.57 s; 0.57 s |
| 20 Mbit/s, 50 ms, 24 MB | 1.04x; 1.03x | 1.01x; 1.01x | 0.37 s; 0.36 s |
