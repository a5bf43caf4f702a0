# The speed of a migration's copy and cutover

## Problem

A bucket of 5 million entries of 138 bytes on average moved at 73,000 entries/s, on providers with 2 cores. Writes paused for
87 to 180 ms. The targets are 50% of the link and 500 ms, and the goals 85% and 50 ms.

Unless stated, the figures are single runs of `scenario migration`, with each provider on a virtual machine of 4 cores. The
link is the rate at which the slowest destination received from three sources over plain TCP, while the other two did the
same. It varied with the machines' placement and the time: 149 to 166 MB/s for the pairs used here, and 271 MB/s for others.

## Small entries

| Change | Result |
|---|---|
| Start, all nodes on one 8-core machine, 2 million entries | 203,000 entries/s, limited by the machine's CPU |
| Packed ranges, hashed off the shard, and a 2 ms pause instead of 400 ms while the index is behind | 230,000 there. On separate machines, 351,000 for 5 million entries. The three were not measured separately. |
| The store's tiered index compaction, and a window of 16 ranges | 442,000. The window alone changed nothing: 379,000 with 8 and 367,000 with 16, for 1.5 million entries. |

A header took 121 bytes on the wire. The receiver knows the bucket and must hash the blob anyway, and a range has few writers,
so a packed header takes 24. Hashing a range needs no checkpoint, so it runs in the fetch's task, and the shard only links
the result to the checkpoint.

442,000 entries/s is 61 MB/s of blobs, or 37% of that run's link, so **the target is missed with small entries**. The limit is
CPU per entry. At 351,000 entries/s a destination used 2.4 cores: 0.67 in the index's flush, which is one thread, 0.25 in its
compaction, and 0.46 in SHA-256, half of it because the store hashes each header and tree node again. A source used 2 cores,
mostly to copy journal spans that hold the writers' signatures. Passing the verified hashes to the store was not tried.

A new primary's peak memory was 219 MB for 1.5 million entries, 258 MB for 5 million and 438 MB for 15 million. The sources
stayed at 254 to 272 MB, and the ranges in flight are bounded, so the index's compaction is the likely cause. No heap profile was taken.

## Real-size blobs

2.2 GB, with a link of 149 MB/s:

| Window; unsynced limit; stripe | Rate | Slowest write |
|---|--:|--:|
| 8; 16 MiB; 1.5 MiB | 118 MB/s | 242 ms |
| **16; 16 MiB; 1.5 MiB** | 139 MB/s | 155 ms |
| 16; 48 MiB; 1.5 MiB | 146 MB/s | 90 ms |
| 24; 48 MiB; 1 MiB | 106 MB/s | 849 ms |

Ranges are stored in order, so one slow response idles the other sources once the window is full. The larger unsynced limit
was not taken, because other buckets' votes wait behind those bytes on a slow disk. Three more runs of the chosen setting
gave 125 to 150 MB/s. With 11.3 GB, windows of 8 and 16 both gave 122 MB/s, so the gain holds only for the shorter copy.

## The pause

The 849 ms led to a bug. A new primary dropped a peer's co-signature of the first checkpoint while it still copied the tail. Only
the signer with the lowest index submits the activation, so if that one finished last, writes waited 400 ms for a retry. The
simulator reproduced it with delays of 0, 20 and 40 ms. That this caused the 849 ms is an inference. The co-signature is now kept.

| Slowest write | At the cutover | During the copy |
|---|--:|--:|
| Small entries, where a write otherwise takes about 17 ms | 44 to 67 ms | 46 to 107 ms |
| Real-size blobs | 183 to 205 ms | Up to 158 ms |
| Real-size blobs, all nodes on one machine | 21 to 47 ms | 125 to 167 ms |

With large blobs the client sends the writes of the pause again, about 1 MB, and one stream carries 50 MB/s on these links.
Following the tail every 5 ms instead of every 100 ms did not help: the 183 to 205 ms were measured with it, and it was removed.

## 30,000 migrations under load

The run that failed earlier ([client-epochs.md](client-epochs.md)) passed at the first attempt after the ledger's and the SDK's overload
fixes, so nothing was tuned for it. The other buckets' p99 rose 1.09 to 1.12 times, and 0.77 to 1.07 times in a second run at e6c6144.
The slowest write to a moved bucket took 805 ms in the first run, and 529 ms in the second, which kept the early co-signature.
At 125 migrations/s the ledger's leader used 1.4 cores and each follower 0.7 to 0.8, with
a flat profile of wake-ups and small messages. Each migration added 4.7 KB to the history. Each of its three release challenges is
answered in a transaction of its own, and batching those is the obvious next step.

## Mutations

Five of 20 mutations of the migration rules survived the simulator at first. All five remove a rule of the ledger's activation or
release that one adversary does not reach by chance, so `migration::activation::*` scripts them.

Of 100,000 seeds with migrations, two lost a receipt. A primary keeps the entries of its latest lost proposal on disk, and a seal that
also lost replaced them with nothing. A restart then forgot them.

## A per-step test on a starved machine

`migrations_complete_when_a_provider_is_killed_at_each_step` failed once at a load average of 70: 6 of 150 migrations were aborted,
and the test did not show why. It passed 6 runs with two thirds of a core each. With a fifth of a core for nine nodes, all 5 runs failed, and each of
the 50 reported errors named a destination that was offline, which is 5 s without a heartbeat. The four runs that reached the check had no violation and
no unsaved write. The test is unchanged, and now prints the errors.

The abort is the documented behavior, but it discards a long copy for a short outage. A grace period for a destination was not tried.

The test also fails when many copies share a few cores. One copy needs about 0.9 cores during its load, with a flat profile, so 32 copies on 4 cores get a seventh of that. With 4 copies on 4 cores, all passed. With 16, only one
did. Each of the 140 printed errors was a request that the ledger refused because its destination was `Offline`, and no copy had an unsaved write, a failed read, a violation or an unfinished migration.

With 32 copies on 4 cores that other work shared, each copy had 0.1 cores, and all failed. In 31, a provider did not reach its step within the harness's limit. The other had 360 violations: timeouts, and six writes of one bucket that
ended 54 s after their receipts, without evidence. Their cause was not traced.
In one run with a third of a core, a killed destination took over 4 s to start, against under 1 s otherwise, and so missed its heartbeats for 5 s. That is a lack of CPU time and no stall, so nothing was changed.

## The index and the page cache

At 89434b2, 5 million entries took 17.6 s. The index's flush thread was the limit: 2.3 µs per entry, and 35% of its time waiting for syncs.
Half of a source's CPU went to filling the page cache. Four changes followed:

| Commit | Change |
|---|---|
| 70c0c58 | Another thread syncs the index's unfinished tables. |
| 1dc0fc3 | One index row holds 32 entries of one update. |
| 98a3cc3 | A flush copies rows in chunks, so that their cache misses overlap. |
| 1b9a9e2 | A source reads 256 or more small entries without the page cache. |

They were not timed one by one. With all nodes on one machine of 8 cores, the first two gained nothing (7.2 s against 7.3 s), because its CPU was the limit.

| Build | Entries | Copy | Link | Share | Peak memory of the new primaries |
|---|--:|--:|--:|--:|--:|
| 89434b2, on other machines | 5 million | 39 MB/s | 248 MB/s | 16% | 342 to 399 MB |
| 1dc0fc3 | 1.5 million | 68 MB/s | 190 MB/s | 36% | 247 to 257 MB |
| 1dc0fc3 | 11.2 GB of large blobs | 130 MB/s | 190 MB/s | 68% | 239 to 283 MB |
| 1b9a9e2 | 5 million | 85 MB/s | 177 MB/s | 48% | 254 to 264 MB, and 280 MB during the read-back |
| 1b9a9e2, stopped before its history was checked | 15 million | About 86 MB/s | 193 MB/s | About 45% | 303, 418 and 424 MB |
| Shortly before ff445e2, with that change on two destinations | 15 million | 77 MB/s | 204 MB/s | 38% | 260 and 269 MB with it, 275 MB without |

**The target is still missed with small entries.** No thread is saturated now. A destination uses about 2.5 of its 4 cores, and a source 2.
Destinations with links of 470 to 630 MB/s were only a fifth faster. A window of more than 16 small ranges was not tried.

The 418 MB rose in steps while the flush thread's load rose from 40% to 75%. A copy could fill the active and the frozen memtable to three times their limit each,
so since ff445e2 it pauses at the limit. That this caused the peak is an inference: no heap profile was taken, and in the next run the destination without the change stayed at 275 MB.

`scenario repair --providers 12` had a p99 of 767 ms at 1dc0fc3, against 391 ms in an earlier run on another machine. The cause was not investigated.

## Rate-limited disks and links

`benchmarks/rate_limits.py` gives each provider loop devices that a cgroup limits to 150 operations and 200 MB a second, or limits what it sends. The limit counts reads and writes apart and has no seek time, so the script adds both
directions. A loop device splits a transfer at 1.25 MB, and each part counts. Every figure is one run. *Idle* is a release build on 32 vCPUs without AVX-512. *Busy* is a debug build at a load average of about 100, with all files in memory.

| Run | Machine | Result |
|---|---|---|
| 3 million small entries, no limit | Idle | 5.0 s, or 600,000 entries and 84 MB of blobs a second. The slowest write took 111 ms. |
| 500,000 small entries, links of 200 Mbit/s | Busy | 76% of the links, with 16.1 MB/s of blobs; 280 ms |
| 10 million small entries, links of 1 Gbit/s | Idle | **No figure.** The script also limited the read-back after the load, which then exceeded the run's 300 s. It no longer does. |
| 2.9 GB of real-size blobs, two disks each | Idle | 104 MB/s, with reads of 660 KB. **The slowest write took 1,767 ms.** |
| 0.8 GB of them, one disk each | Busy | 90 MB/s, and 80% of the disks' operations; 228 ms |
| Repair of 2,000 buckets of 128 entries, 12 surviving disks | Busy | 28.9 MB/s, 0.11 reads per entry, and 80% of the disks' operations. The other buckets' p99 went from 8 to 111 ms. |
| The same with 4 read threads for each disk, instead of 4 in all | Busy | 20.7 MB/s, 0.14 reads per entry, 76%; from 34 to 290 ms |
| Repair of 5,000 buckets of 48 entries, 10 surviving disks | Busy | 14.6 MB/s, and 89% of the disks' operations; from 9 to 154 ms |
| Repair of 50,000 buckets of 32 entries, 10 surviving disks | Idle | **No figure.** It saved 3,000 writes a second with none incomplete, but had not finished 240 s after the repairs began. |

**A wrong guess.** Four read threads seemed to allow only four busy disks of twelve. But a range that spans several extents prefetches them all, so the disks were already at 80%. More threads gained nothing, and were removed.

The busy machine explains much of the other buckets' p99. In one more repair it went from 4 to 46 ms, while a worker ran for 1.2 s and waited 3.0 s for a core. So the required 1.5 times is neither shown nor refuted.

A large bucket is contiguous for a whole segment, so a source reads one disk at a time. The arithmetic for ranges of 1.5 MB with one seek each is 105 MB/s, which is 84% of a link of 1 Gbit/s. Reading ahead would help only a faster link.

The write of 1.8 s is not explained. In that run the images and all journals shared one real disk, and the images were mounted with `discard`. It did not recur with the files in memory.

The run of 50,000 buckets was sized for 200,000 extents, or 133 s. Its writes add an extent to each bucket in every window, which probably doubled that. The ledger opens at most 400 repairs a second, so buckets of a few entries can never reach the disks' limit.

## The pause of 1.8 s, and what waits for a hard disk

The images of the rate-limited disks now are in memory, because a hard disk shares no device with the journal. With no change to the provider, three runs on 32 idle cores moved 2.7 GB of real-size blobs from two disks each:

| Run | Slowest write | Copy | Share of the disks' limit |
|---|--:|--:|--:|
| 1 | 133 ms | 196 MB/s | 62% |
| 2 | 92 ms | 165 MB/s | 58% |
| 3 | 121 ms | 170 MB/s | 57% |

So the 1.8 s probably came from the images' writes and discards on the journals' disk. That is an inference: the old setup was not run again.

Reading the code showed one real wait. All reads for peers shared four threads, in arrival order, and a fetch takes its turn two or three times. A batch of small buckets holds a thread for about 100 seeks. So the tail of a sealed log, or a round that a
follower had missed, queued behind the copies although it is in the journal, and writes wait for both.

| Option | Outcome |
|---|---|
| More threads | Not built again. Any number fills up while the disks are the limit. |
| The caller marks a fetch as urgent | Not built. It changes the protocol, and the caller does not know where the entries are. |
| **Try the read without moved blobs, and repeat it on separate threads if it needs one** | Chosen. It extends the mode in which devices' reads try memory first. A read of moved blobs looks up its rows twice. |

`fetch_from_the_journal_does_not_wait_for_copies_from_a_bulk_disk` blocks the disk under 8 fetches. Without the change, a fetch from the journal returned only after all 8 had timed out. A read of a journal segment that has spilled to a bulk disk still takes one of the four threads.

**Runs that gave nothing.** On the idle machine, both the repair of 50,000 buckets and the migration of 10 million entries exceeded the 330 s that they were given. On the busy one, a repair of 10,000 buckets had up to 30,000 writes in flight and
a p99 of 4 s for the other buckets. That looked like a stall, but the workers had run for 15 s and waited 62 s for a core.

## Ten million entries, and the repair of 50,000 buckets

These are single runs of `2f19115c` on 32 cores without AVX-512. The first two ran at the same time on separate cores, beside a benchmark of the store, and the host delayed the machine's cores for 518 s in all, or 6% of their CPU time. The repairs read back
only 1,000 buckets. No run had an unsaved write or a violation.

`rate_limits.py --dir /dev/shm --link-mbit 1000 -- scenario migration --scale 2` moved 10,004,320 entries in 17.5 s, on 15 cores. That is 79 MB/s of blobs and 75% of the links. The slowest write took 120 ms. The journals were in memory.

The repairs ran `rate_limits.py --disks 4 -- scenario repair --bucket-entries 16 --blob-size 1000..4000 --provider-setting move_window_bytes=67108864`, under 3,000 writes a second. The first had 13 cores, and all 11 nodes' journals on one disk. The others had `--scale 0.2`,
15 cores, journals in memory, and no [pacing](repair-pacing.md). The p99 is that of the other buckets.

| Run | Buckets a second | Share of 20 disks' limit | p99 before, ms | With the provider dead | During the repair | Slowest write to a repaired bucket |
|---|--:|--:|--:|--:|--:|--:|
| **50,002 buckets, in 346 s** | 145 | **39%** | 22 | 33 | **107** | 431 |
| 10,004 buckets, four shared read threads | 254 | 33% | 9.6 | 9.9 | 19.4 | 219 |
| Four separate threads for moved blobs | 347 | 40% | 8.0 | 7.3 | 15.9 | 166 |
| Two for each disk, which is the default | 295 | 37% | 7.8 | 9.4 | 16.7 | 210 |

**Both targets are missed:** 50% of the disks' limit, and 1.5 times the p99, which rose 4.8 times in the first run and twice in the others. The run with shared threads overlapped the end of the first, so the gain of separate threads is not certain. Eight threads gained nothing
over four here; 12 disks were not tried.

**The rate.** The disks' limit was 3,000 reads a second, and a bucket took about 8, so the limit is 380 buckets a second. The ledger opens between 80 and 400. With buckets this small, its pace and not the copy is probably what stands in the way. Earlier runs with 10 or 12 disks and
more extents in a bucket reached 80% to 89%.

**The p99.** Separate threads did not change its ratio, so the other buckets do not wait for a hard disk's queue. It doubles with all journals in memory too. The nodes used 4.6 cores before the failure and 8.6 during the repair. In a profile on the busy machine, the five ledger nodes took
about a third of the CPU time, each provider did its rounds and repairs on one worker, and no function had over 5%. So the likely causes are that worker's queue and, in the first run, the shared disk and the host. No trace confirms that. Five sixths of this load is on the dead provider's
buckets, whose rounds the ledger decides, against a twentieth at full size.
