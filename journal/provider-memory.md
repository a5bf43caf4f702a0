# A provider's resident memory

## Problem

A provider with 150,000 buckets must stay within 250 MB. With two peers and one thread it took 180 MB, but about 300 MB on separate machines. The load in
[The documentation](release-0.3-figures.md#memory-and-restart) gives one provider its 59 peers and three threads on one machine, and reached 268 MB within 200 s.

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

## 0.4 took 1 GB more than 0.3

At full size, 60 providers had 9.6 GB resident against 8.6. These runs have 20 providers with one thread each on a loaded 32-vCPU machine with AVX-512. One provider holds 150,000 buckets and takes 2,000 writes/s for 33 s, and the others
hold 16,000. Each cell lists every run.

| Version | The large provider, MB | All 20, GB |
|---|--:|--:|
| 0.3 | 157; 160 | 2.08; 2.08 |
| `d1672916` | 184; 173; 179 | 2.35; 2.38; 2.32 |
| 0.3 without huge pages, and freeing at once | 112 | 1.40 |
| `d1672916` in the same way | 121 | 1.48 |
| `d1672916`, freeing after 100 ms instead of 4 s | 165 | 2.46 |
| Input lists shrink after a burst | 189 | 2.46 |
| Idle blocking threads exit after 200 ms | 156; 155 | 1.78; 1.73 |
| **Both** | 150; 146; 149 | 1.80; 1.78; 1.72 |

So under a third of the difference was data or code, and the rest was the allocator's. Each thread has its own pages, and huge pages make even a barely used one resident. 0.4 had 15 to 19 threads where 0.3 had 13. Tokio wakes its idle
blocking threads in turn, so a few periodic tasks kept all threads of the largest burst within their timeout of 10 s.

A heap profile of the large provider had 72 MB: 35 of heads, 8 of journal buffers, 7.5 of input lists, 7 of index blocks and 4 of memtables. The four input lists had kept the size of the feed's largest batch. The executable's
pages add 4 MB to each provider's figure, but are shared. Without AVX-512, the cache of decompressed keys adds up to 4 MB by arithmetic.

On an idle machine without AVX-512, 12 providers with 150,000 buckets and 2,000 replica writes/s each had 1.88, 1.86 and 1.88 GB with `d1672916`, and 1.60, 1.60 and 1.64 GB with `35c28529`, at equal CPU time per write. That is 23 MB less
for each, where 0.4 had 17 MB more than 0.3. Full size was not measured again.

The wrong guess was the allocator's delay before it frees pages. No test covers either change, because resident memory varies too much between runs.
