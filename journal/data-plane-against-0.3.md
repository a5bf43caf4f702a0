# The new data plane and store against 0.3

[The previous measurement](fix-cost.md) found a worse p99 and more disk use at full size. This one asks whether that remains, what causes the slow intervals, and how three nodes compare with NATS.
It measures all changes together.

## Method

Three alternating runs of `d99df104` (0.3) and `6675dca1`, 0.3 first and with no untimed run, on one idle 32-vCPU AMD EPYC machine **without AVX-512**, with 77 GiB free on one virtual disk.
Each commit uses its own release build and generator, on the same machine. Clients share connections and a signature cache, and verify 1% of the operations without it. A run executes these in order:

```sh
three="bucketlog-bench run --json --providers 3 --ledger-nodes 1 --blob-size 4096 --server-cpus 0-11 --generator-cpus 12-23 --max-disk 25GB"
$three --buckets 100000 --concurrency 1024 --warm-up 2s --duration 6s      # P3, P4; once more with --keyless-fraction 1
# NATS 2.15.1 from Debian: measure_setup of benchmarks/peers/compare.py, pinned, for 6 s
$three --buckets 1000 --concurrency 1 --warm-up 1s --duration 3s           # also with 16
bucketlog-bench run --json --providers 60 --buckets 3000000 --generator-threads 6 \
  --warm-up 3s --duration 30s --rate 40000 --max-disk 75GB                 # P1, P18
```

NATS had 3 streams in the runs of 0.3, and 15 in those of `6675dca1`. It was not tuned further, and etcd was not run. `/proc/diskstats` was sampled every 0.1 s.
No Bucketlog write was unsaved, and the checker found no violation. Each cell lists every run in order.

## Three nodes

| System | Writes/s | p50, ms | p99, ms | Server CPU per write, µs |
|---|--:|--:|--:|--:|
| 0.3 | 42,260; 37,915; 38,570 | 23.0; 25.6; 25.3 | 41.3; 46.9; 45.3 | 259.9; 289.9; 279.5 |
| `6675dca1` | 42,929; 45,345; 45,786 | 22.7; 21.4; 21.4 | 38.9; 37.8; 34.6 | 231.2; 216.7; 212.6 |
| The same, `--keyless-fraction 1`, in run 1 | 37,504 | 26.2 | 43.7 | 271.5 |
| NATS, 3 streams | 31,273; 31,014; 31,198 | | 80.7; 79.4; 81.8 | 163.0; 158.5; 154.5 |
| NATS, 15 streams | 18,240; 23,971; 21,086 | | 349; 186; 215 | 333; 249; 280 |
| 0.3, 1 client | 455; 461; 453 | 2.16; 2.13; 2.17 | 2.97; 2.97; 3.17 | 1,859; 1,809; 1,882 |
| `6675dca1`, 1 client | 420; 443; 424 | **2.32; 2.22; 2.33** | **3.67; 3.40; 3.56** | 1,732; 1,640; 1,692 |
| 0.3, 16 clients | 4,036; 4,077; 4,150 | 3.86; 3.82; 3.77 | 6.13; 6.06; 6.11 | 1,281; 1,290; 1,253 |
| `6675dca1`, 16 clients | 4,380; 4,745; 4,542 | 3.53; 3.30; 3.45 | 5.82; 5.17; 5.53 | 868; 841; 886 |

The medians are 1.45x the rate of NATS at 1.37x its CPU time, so P3 (2x) and P4 (1x) are missed. Without writer keys, the one run is no faster than 0.3. One client is 7% slower than with 0.3.

## Full size

Each run saved all 1,201,654 measured writes, and none reached the disk limit.

| Measurement | 0.3 | `6675dca1` |
|---|--:|--:|
| Completed writes/s | 40,021; 39,756; 39,757 | 40,054; 40,040; 40,085 |
| p50, ms | 174; 67; 408 | 39; 44; 40 |
| p99, ms | 1,793; 1,333; 1,123 | 364; **2,339**; 1,156 |
| Maximum, ms | 6,251; 3,745; 3,208 | 746; 6,672; 4,729 |
| Server CPU per write, µs | 454; 457; 332 | 483; 437; 439 |
| Ledger CPU per write, µs | 15.4; 17.7; 12.3 | 20.0; 18.0; 18.6 |
| Generator CPU per write, µs | 100; 98; 92 | 116; 111; 111 |
| Client retries | 18,045; 19,566; 8,355 | 836; 17,894; 12,360 |
| Providers' resident memory, GB | 8.5; 8.8; 8.8 | 8.9; 9.1; 9.0 |
| Setup, s | 95; 89; 93 | 166; 163; 156 |
| Disk use after 1 s, GB | 18.7; 18.7; 18.6 | **23.7; 24.0; 23.6** |
| Disk use at the end, GB | 31.1; 31.0; 31.3 | **37.1; 37.6; 36.9** |
| Disk reads during the load, MB/s | 1 to 9 | **About 129** |

Each column below is about one second, and the first three are the warm-up. The lines are p99 in ms, the disk's written MB/s, its utilization in percent, and its mean write latency in units of 0.1 ms.

```text
0.3, run 1
p99     155 86 77 85 83 86 83 83 84 87 85 81 88 393 440 544 604 763 948 1301 1617 1686 1846 2023 2077 2362 2469 1962 1349 179 119 123 126 115
MB/s    456 423 441 441 420 478 431 452 405 468 480 449 423 381 404 436 418 385 416 410 406 410 421 437 415 384 633 598 515 457 406 485 403 265
busy    84 85 89 91 81 86 86 91 85 85 91 88 90 98 100 100 100 100 100 100 100 100 100 100 100 96 91 89 91 92 94 88 91 44
latency 3 2 3 3 2 3 2 2 2 2 3 2 3 65 89 116 153 196 225 139 161 152 128 149 153 76 8 7 6 5 4 4 4 3
0.3, run 2
p99     198 152 538 613 838 934 1439 2064 1794 1058 95 87 76 77 84 92 96 84 85 91 85 87 106 112 95 98 85 272 495 728 951 1200 1347 1490 2139
MB/s    420 375 376 391 404 408 369 362 690 509 446 481 428 442 456 455 448 459 455 492 438 446 486 424 451 439 479 396 361 374 421 454 403 279 49
busy    79 88 98 100 100 100 100 97 86 81 84 90 88 86 89 90 85 93 87 91 92 90 91 92 88 89 89 93 100 100 100 100 100 81 19
latency 3 7 92 138 273 262 191 111 7 4 3 3 2 3 3 3 3 3 3 3 3 3 4 2 3 2 3 16 119 182 234 173 165 67 1
0.3, run 3
p99     248 395 440 510 607 576 585 558 613 417 433 387 438 638 550 576 708 695 742 780 925 935 1063 1229 1317 1216 1092 1198 1135 1224 1361 1368 1531 1549 3039
MB/s    386 412 391 431 406 404 460 408 480 430 468 429 412 446 422 398 433 462 446 429 449 449 444 436 452 438 418 412 467 425 406 421 432 284 90
busy    86 99 99 100 100 100 99 100 99 99 100 99 100 100 100 100 100 100 100 100 100 100 100 100 100 100 100 100 100 100 100 100 100 84 33
latency 25 61 76 111 157 160 84 149 72 83 75 84 85 150 122 143 223 198 176 150 158 136 149 150 138 111 123 182 137 135 151 180 164 67 26
6675dca1, run 1
p99     72 63 63 63 59 62 59 57 62 62 59 63 57 66 66 64 60 59 147 583 101 85 65 68 67 78 82 64 80 74 86 63 72 77
MB/s    456 459 445 452 459 465 474 437 439 481 477 488 481 457 476 458 467 452 416 490 450 448 471 465 454 447 497 490 446 471 474 460 451 313
busy    91 94 95 96 97 96 93 94 96 95 95 97 95 94 95 95 97 95 97 95 96 96 95 95 95 97 94 96 96 95 94 95 94 75
latency 4 4 4 3 4 4 4 3 3 4 4 4 4 4 4 4 3 3 8 34 6 6 5 4 4 6 5 4 5 5 5 4 4 7
6675dca1, run 2
p99     70 63 59 56 61 63 64 73 75 63 63 64 69 66 74 66 65 64 69 389 684 884 1228 1710 2334 2653 3023 2893 1248 79 62 64 60 66
MB/s    408 457 474 461 470 467 448 476 435 469 447 477 475 425 496 441 444 505 484 373 366 359 380 331 281 297 708 787 520 473 461 464 458 0
busy    86 97 97 96 97 96 96 98 96 95 95 99 96 97 97 98 96 96 95 98 100 100 100 100 100 100 94 90 86 97 95 98 96 0
latency 4 4 4 4 4 4 4 5 5 4 4 4 4 5 5 4 4 4 4 33 212 271 199 235 238 235 28 8 3 4 4 4 4 0
6675dca1, run 3
p99     70 60 66 74 85 66 64 74 63 79 57 73 62 68 61 55 56 63 123 410 512 754 901 1196 1669 1745 1388 83 72 86 56 63 55 52
MB/s    377 464 467 447 478 455 461 482 458 474 441 474 482 469 503 447 506 506 393 390 404 405 401 441 335 547 648 463 477 454 445 505 503 0
busy    86 93 96 95 98 95 96 95 96 96 95 97 96 97 91 96 96 97 98 100 100 100 100 99 100 94 93 88 97 96 97 97 96 0
latency 3 4 4 4 5 4 4 4 4 5 4 4 4 4 3 3 4 4 9 92 154 209 241 116 218 46 11 4 4 5 3 4 3 0
```

- P1 and P18 (0.97x against the required 0.55x) are missed. The ranges of p99 overlap, so the regression is not repeated, and no gain in p99 is shown.
- **Each slow interval is a wait for the shared disk.** Its write latency rises up to 27 ms, and its flushes fall from about 3,000 to about 100 a second, while the written bytes stay equal or fall and the servers' CPU use falls.
  Why the virtual disk slows is unknown. All three intervals of `6675dca1` start in second 19 or 20, which fits a host cache that fills, and also periodic work in the providers. Neither was tested.
- A run that waits for the disk uses less CPU per write. The 332 µs are from a run that waited throughout, and the run with the shortest wait has the highest figure.
- **Disk use is worse.** It starts 5 GB higher, and grows by 13.3 to 13.6 GB instead of 12.3 to 12.7 GB, although the copy of the bucket's info is removed. The bytes were not counted by file or record type.
- The constant 129 MB/s of reads are new. They are about 2 MiB/s per provider, which suggests rate-limited background work such as the scrub. Their source was not identified.
