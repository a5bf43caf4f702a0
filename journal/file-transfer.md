# Speed of put and get

Unless a section says otherwise, figures are from one 32-vCPU VM with a load average of 30 to 110 from other work. `docs/reference/files.md` has the comparison
with restic.

## Design

Small files share packs of 1 MiB, and each pack is read, hashed, compressed and saved by its own task. A restore fetches
each pack once and scatters its chunks into the files. The first version stored a tree of 23,037 files in 1.8 s and restored
it in 0.6 s, against restic's 2.9 s and 4.0 s.

`put` hashes every file and does not trust size and time: an edit can keep both, and crates.io gives files a fixed time. An
unchanged 4 GiB file in the page cache takes 0.44 s.

## Slow connections

The first version kept 24 packs in flight. They share the link, so all of them take 24 times as long as one. The test is a
30 MiB file, in a network namespace with the client's ports shaped to 10 Mbit/s each way by `tc`.

| Packs in flight | `put` | `get` |
|---|---|---|
| Always 24 | Exit 4 after 15 s, with nothing saved | Not run |
| Start at 2; one more after a transfer under 1 s, one less after a slower one | 34 s | 31 s |

The link's limit is about 26 s. It carried 40 MB for 31 MB of data, probably because the SDK repeats late requests at
another primary. A pack must still pass within the timeout, which needs roughly 2 Mbit/s.

## Startup

`perf` showed over 60% of a short command's CPU time in AWS-LC's jitter entropy source, which runs on the first TLS key.
A build with `AWS_LC_SYS_NO_JITTER_ENTROPY=1` seeds from the operating system instead. `ls` of one file went from 87 ms of
CPU to 23 ms, though the two builds also differed in other commits. The crate has no Cargo feature for it.

## Reading from three primaries

A restore reads one pack per range, and every range started at the leader. Rotating by sequence number changed a 1 GiB
`get` from a median of 3.2 s (2.7 to 3.7) to 2.8 s (2.5 to 3.1), in five alternating runs. That is within the noise here,
where all primaries share a machine. It is kept because separate primaries have separate disks and links.

## Large, incompressible files

On the loaded machine, `put` of 1 GiB took 7 to 14 s against restic's 4 to 10 s, and 4 GiB on tmpfs 33 s against 15 s. The figures
below are from idle 8-core VMs, with three providers on one disk that writes 1.4 to 1.7 GB/s with `dd oflag=direct,dsync`.

**Wrong guess: that tmpfs removes the disk from the measurement.** These VMs return free memory to their host, and touching it
again runs at about 250 MB/s per thread. One binary took 2.9 s and 7.5 s for the same `get` of 2 GiB, and 9.9 s and 22.6 s for the
same `put` on tmpfs. Filling the page cache with a sparse file before each run removes most of that, and the next table did so.

| 2 GiB, three alternating runs | `put` | `get` |
|---|---|---|
| Before | 6.9, 9.1, 10.2 s | 1.8, 2.3, 2.3 s |
| With the three changes below | 5.5, 7.3, 9.0 s | 2.2, 1.9, 1.8 s |
| restic, without the 1.1 s that `sync` then takes | 6.8, 5.8, 5.8 s | 2.6, 2.8, 2.7 s |

| Change | Evidence | Effect |
|---|---|---|
| Packs stay in flight while an index record is saved | Rounds held 6.1 of 8 MiB, because the window drained every 64 packs | With the next row, 12% to 20% of `put`. They were not measured separately. |
| A proposal's frame is allocated once | Copies were the top of the profile | |
| Writers of one file wait on a mutex | 29% of the busy CPU time spun on the inode's lock | System time of `get` on tmpfs fell from 29 s to 12 s. Wall time did not improve. |

### Not adopted for `get`

| Option | Memory that is slow to touch, 4 GiB | Reused memory |
|---|---|---|
| As it is | 8.9, 10.1, 11.6 s | 1.5 GiB: 1.2, 0.8 s. 4 GiB: 3.9, 3.9, 4.2 s |
| `fallocate` first | Not run | 4 GiB: 4.2, 3.8, 3.7, 5.9 s |
| `POSIX_FADV_WILLNEED` on each chunk's range, outside the lock | 7.6, 7.2, 7.8 s | 1.5 GiB: 1.5, 1.7 s |
| Reading that range, outside the lock | 6.8, 7.2, 7.8 s | 1.5 GiB: 1.4, 1.5 s |

The 1.5 GiB runs are from the shared 32-vCPU VM. The last two options gain 25% with slow memory and lose 50% otherwise. They are in the commit "Try filling the page cache in parallel during a
restore". Direct I/O for the restored file and for the providers' large reads would avoid the page cache. Why
restic's restore suffers less from slow memory in `compare_restic.py` is not established.

### A restore that is on disk when it returns

`get` now records each file's base, so a file that a power loss had truncated would count as an edit. It therefore flushes its files, which restic does not.
None of the changes below has been timed on an idle machine. The evidence is from profiles and counts.

| Change | Evidence |
|---|---|
| `POSIX_FADV_DONTNEED` on each chunk starts its writeback during the download | Without it, the whole flush follows the last chunk. |
| The same on everything 128 MiB earlier | 128.5 MiB of a 512 MiB file stay cached, so few new pages are touched. Dropping only one earlier chunk left 320 MiB, probably because large folios straddle its ends. |
| One staging subdirectory per 128 files | With one directory, 34% of the samples of a restore of 30,000 files spun on its lock. |
| One `syncfs` per batch in place of one `fsync` per file | The first download of 100,000 files by `sync` took 13 s of CPU against 49 s, together with the row above. |
| A downloaded file's hash is cached | The next `sync` does not read it. |
| Directories are scanned in parallel | Not measured. |

The commit "Try direct I/O for large restores" selects `buffered`, `writeback`, `direct`, `direct-fallocate` or `discard` by `BUCKETLOG_WRITE_MODE`. Both direct
variants restored an identical file. They need a fallback for some file systems, and preallocation loses holes, so they must win a measurement first.

Single runs of `time_sync.py` on the loaded machine suggest a cost for small files. They compare the earlier release build with a development build of this code.

| 100,000 files of 4 KiB | Seconds before | After | CPU seconds before | After | MiB before | After |
|---|--:|--:|--:|--:|--:|--:|
| `sync`, no change | 0.8 | 1.4 | 0.7 | 1.3 | 140 | 238 |
| `sync`, one upload | 1.0 | 2.4 | 0.8 | 1.6 | 144 | 235 |
| `get` | 4.5 | 15.6 | 20.3 | 12.8 | 206 | 365 |

### Small files: one rename per subtree

Single runs of a `get` of 100,000 files of 4 KiB, on an idle 8-core VM.

| Build | Seconds |
|---|--:|
| 678d78e, which does not flush | 1.6 |
| One rename per file | 7.5, 8.2 |
| Fewer `lstat` calls and map lookups, `RENAME_NOREPLACE`, 64 staging subdirectories | 6.3 |
| **New subtrees of up to 16 MiB are built in staging** (74233d2) | 2.5 |

**Wrong guess: that the flushes were the cost.** Installing took 5.2 of the 6.3 s, of which `syncfs` was the smaller part. Linux serializes renames between directories, so threads cannot help.

`time_sync.py` later gave 3.9 and 4.2 s against 1.6 and 1.7 s for 678d78e, and 3.5 s against 9.5 and 15 s for the first `sync`. The difference from 2.5 s is not explained. In a profile, the first `syncfs` lasts as long as the
download keeps writing, and the bookkeeping for all files, about 1 s, follows it. Flushing in a stage of its own, and one intent per subtree, are the next things to try.

### Large files: the provider's page cache

The first `get` of 2 GiB took 5.7 s and the second 2.0 s, so the slow memory was the provider's. Two alternating runs each, with c8dd6a7:

| | Seconds |
|---|--:|
| Cached reads | 5.1, 5.0 |
| `POSIX_FADV_DONTNEED` after each read of 512 KiB or more | 2.2, 2.3 |
| Also 48 MiB in place of 128 MiB of the restored file in the cache | 1.9, 2.1 |

`dd` writes that much in 1.5 s. The store had meanwhile gained direct reads for scans, so large blobs use those and need no second mechanism: 3.6 to 4.0 s for 4 GiB, against 19.9 s in one run of 678d78e. The price is a disk read for each
device that downloads the same large blob.

### What limits `put`

A round of 6.1 MiB took 18.6 ms, with two thirds of the CPUs idle. Its steps run one after another: the leader's write and sync, the
transfer, and then the followers' hash, write and sync. Sending queued blobs to the followers during the previous round would hide the
transfer, for an estimated 25% here and 10% on a 1 Gbit/s link. It was not built: it needs a blob cache per link with its own memory
limit and expiry, and a user's uplink is slower than either.
