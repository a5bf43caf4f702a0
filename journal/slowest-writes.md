# The slowest write with a paused or slow provider

## Problem

P7 allows 600 ms. With one of 60 providers paused, the slowest write took 600 to 740 ms, and with one delayed by 500 ms it took 1,030 to 1,060 ms. That is the time in which the slow provider finishes the round itself, so
every failover had come too late. The simulator reproduced most of it, and the traces of its slowest writes showed these waits:

| Wait | Change |
|---|---|
| In the first 500 ms of a window, a proposer waited for every connected peer's grant. That affects 0.8% of the writes for the whole fault. | **Grant:** while the ledger is live, a slow peer's grant is not awaited. |
| A forwarded write waited for the whole takeover timeout, although another bucket's round had shown meanwhile that the leader was slow. | **Poll:** it examines the leader again every half vote timeout. |
| The takeover's round then waited a further vote timeout for the same leader. | **Takeover:** it goes to the ledger with the first vote. |
| A client that had begun to avoid a provider left its other requests there. Once the delayed answers arrived, they counted as progress. | **Client:** all of them are late at once. |
| The slow leader's proposal arrived just before the takeover, and the follower's wait started again, now with 300 ms for the leader's distance. | **Step in:** a follower with waiting work completes a slow proposer's round at once. |

## Method

One binary had a switch for each change. The simulator ran 10 providers with 1,000 writes/s from four clients, for 10 seeds. The sparse load has 100 writes/s from one client, for 60 seeds. Each cell is the
slowest write in ms, and the numbers of writes over 350 and over 600 ms.

| Variant | Paused | Delayed by 500 ms | Delayed by 300 ms | Sparse, delayed by 500 ms |
|---|--:|--:|--:|--:|
| Before | 523; 25; 0 | 525; 22; 0 | 956; 68; 49 | 1,040; 306; 52 |
| Grant | 462; 7; 0 | 456; 7; 0 | 956; 37; 30 | 1,040; 306; 52 |
| Grant and poll | 349; 0; 0 | 537; 4; 0 | 943; 20; 16 | 1,286; 307; 57 |
| **All five** | 338; 0; 0 | 443; 4; 0 | 939; 5; 1 | 1,021; 164; 4 |
| Without poll | 469; 6; 0 | 465; 9; 0 | 903; 14; 11 | 734; 177; 2 |
| Without takeover | 338; 0; 0 | 535; 5; 0 | 939; 5; 1 | 1,289; 262; 14 |
| Without client | 336; 0; 0 | 455; 4; 0 | 759; 19; 13 | 1,024; 181; 15 |
| Without step in | 329; 0; 0 | 443; 4; 0 | 618; 7; 1 | 1,021; 164; 4 |

## On real processes

`benchmarks/faulty_providers.py BENCH pause delay` ran that binary on an idle 32-vCPU machine without AVX-512, with 60 providers, 200,000 buckets and 40,000 writes/s. Each cell has the slowest write of every run, in ms.

| Variant | Paused | Delayed by 500 ms |
|---|--:|--:|
| Before | 742; 599 | 1,029; 1,057 |
| Without step in | 417; 465 | 462; **1,056** |
| All five | | 409 |
| `d1672916`, on another such machine | | 1,394 |
| **`35c28529`**, which has all five, on that machine | 373; 449 | **1,048**; 351; 391 |

**P7 is met with a paused provider, and still missed in about one run of three with a delayed one.** That run's p99 of the affected buckets was 306 ms, so few writes take that long. The cause is unknown, and 100 further seeds of the
simulator did not reproduce it. Stepping in was added for it on a guess, which the last row refutes as the only cause. It has no measured gain, and only a scripted test shows its wait. The next step is a run with `--history` and the client's debug log.

## What remains

| Case | Simulated slowest write | Cause |
|---|--:|---|
| Separate devices, provider paused; delayed by 500 ms | 467; 749 ms | Each device finds the fault itself. On a new connection it allows 256 ms more for a slow link. |
| The same with a tenth of the load | 855; 836 ms | The followers have no other round that shows the fault. |
| Separate devices, delayed by 300 ms | 1,205 ms, against 999 before. With a tenth of the load 1,525 against 1,373. | The provider counts as distant, so it keeps leading, and each write passes it two or three times. |

The least time for a write at a paused leader is the client's 180 ms and one round through the ledger, about 270 ms on that machine. A lower failover timeout was not tried, because a healthy p99 under a fault is already 100 to 250 ms there.

With one provider paused or delayed, the other buckets' p99 over those 4 s was between 80 and 249 ms, with and without these changes. With four faulty providers it was 134 ms, against 151.
