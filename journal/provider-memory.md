# A provider's resident memory

## Problem

A provider with 150,000 buckets must stay within 250 MB. With two peers and one thread it took 180 MB, but about 300 MB on separate machines. The load in
[storage.md](../docs/storage.md#memory-and-restart) gives one provider its 59 peers and three threads on one machine, and reached 268 MB within 200 s.

## Options

Each row is one run on an 8-vCPU VM, sampled every 10 s.

| Variant | Peak within 200 s | Within 400 s |
|---|--:|--:|
| mimalloc's defaults: huge pages, freed in units of 2 MiB | 268 MB | |
| No huge pages | 184 MB | |
| Huge pages, freed in units of 64 KiB | 225 MB | |
| That, with unflushed rows in chunks (`1738158`) and full pages kept by their threads (`2fa66b3`) | 239 and 245 MB | 260 MB |
| Without the latter, and with each stripe's heads in one buffer (`339acaa`) | 209 and 203 MB | 231 and 250 MB |
| The same without huge pages | 176 MB | |
| **With huge pages and a cache of 56 MiB in place of 64** (`d1622dd`), on tmpfs and 32 vCPUs | 204 MB | 237 MB |

Memory kept rising with the entries per bucket. A head's length changes with its number of MMR peaks, so heads moved between the allocator's size classes. One
compacted buffer per stripe counts its gaps against the cache's limit. That change was not measured apart from the removal of `2fa66b3`.

The run that reached 250 MB, or 253 MB by the kernel's high-water mark, then stayed between 220 and 241 MB until its disk was full at 836 s. The smaller cache is for that peak. Its 8 MB
are less than the spread between runs, so the margin is thin.

Huge pages stay on. Without them, a write at saturation took 275, 283 and 303 µs against 269, 282 and 277, and later 302, 342 and 275 against 299, 305 and 268.
Freeing in units of 64 KiB gave 293, 269 and 318 µs against 294, 275 and 280.

## Wrong guesses

- The first run without huge pages had a p99 of 34 ms against 102 and 165 ms. Rotating the variants over the three machines showed that the machine decided.
- A provider grew to 460 MB on an overloaded machine. Its writes had waited for up to 45 s, so that was a backlog and no leak.
