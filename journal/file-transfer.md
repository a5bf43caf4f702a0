# Speed of put and get

All figures are from one 32-vCPU VM with a load average of 30 to 110 from other work. `docs/files.md` has the comparison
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

## The gap that remains

Storing 1 GiB of random bytes takes 7 to 14 s, and restic 4 to 10 s. The client uses 3 s of CPU, so it is not the limit.

- The disk wrote 620 MB/s with `dd oflag=direct,dsync`. Three copies on it need 5.2 s. restic's server writes one, unsynced.
- The upload took about 165 rounds of 6.3 MiB, one after another. In each, the leader syncs and then the followers do.
- Wrong guess: that the disk was the whole cause. On tmpfs the same upload took 13 s, and 4 GiB took 33 s.
- `MIMALLOC_PURGE_DELAY=-1` gave 8.0 s against 11.0 s in one run each, which is within the noise. It was not adopted.

The client cannot close this gap. It needs a protocol that sends the next round's blobs to the followers during the current
round.

On tmpfs, restoring the 4 GiB file took 10.3 s and restic 7.4 s, in one run each. The cause was not found.
