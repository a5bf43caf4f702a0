# Load generator and history checker

## Problem

The generator shares 32 cores with 65 nodes, must simulate 3 million users at up to 150,000 writes/s, and must check
every answer without trusting the product's code.

## Decisions

| Decision | Alternative, not built | Reason |
|---|---|---|
| Keep every bucket's expanded key | Derive it from a seed per write | Derivation is a second scalar multiplication per write. Cached, 3 million buckets take 1.1 GB in all. |
| Plain threads sign and call `try_submit`; the SDK's callback records the result | A task and a timer per write | No wake-up per write. The threads wake together every 0.5 ms, and that wait counts as latency. |
| One SDK client | One per thread | One connection per provider gives larger batches, and each provider signature is verified once. |
| One 128-byte record per operation; all figures and checks are computed afterwards | Histograms and online checks | Percentiles are exact, `affected` and the timeline are filters, and checking takes no CPU from the measurement. |
| New random keys in every run | Keys derived from the seed | Generators on one network cannot collide, and the checker may assume an empty bucket. The cost is creating the buckets each time. |
| Read back 20,000 buckets in a run without faults | All of them | 20,000 buckets from three primaries took 9.6 s, so 3 million would take over 20 minutes. Runs with faults read back all. |
| Rates count completions inside the interval | Scheduled writes over the duration | An overloaded run would otherwise report its offered rate. |

## Measurements

One 32-vCPU VM, shared with builds that held the load average between 30 and 110. These are single runs, and show only
that the generator is not the limit.

| Run | Result |
|---|---|
| `--providers 60 --buckets 3000000 --rate 10000` | Buckets created in 83 s. Generator: 114 µs per write; nodes: 1,083 µs. |
| `scenario handoff` (bursts of 6,000) | Generator: 70 µs per write; nodes: 648 µs. |
| `--providers 3 --concurrency 6000 --blob-size 64` | 69,000 writes/s. Generator: 53 µs per write; nodes: 196 µs. |
| `--providers 3 --rate 150000 --blob-size 64` | The generator kept the schedule on 4.5 to 6 cores, retries of refused writes included. |

## Bugs that the first runs exposed

- `read_latest` returned an entry with a later checkpoint than the one that it ended. The SDK was changed.
- A single ledger node reported itself not ready after a few seconds. The ledger was changed.
- With 400,000 appends pending, the SDK saved nothing for 12 to 18 s at a time while the providers were idle. Its timer
  paused for ten times the length of a tick, and a tick that sent every retry took over a second. The pause is now at most
  250 ms; the same command then drained its backlog in 15 s without a second of zero throughput.
- With the whole ledger down, some buckets with three healthy primaries stopped saving
  (`writes_are_saved_with_the_whole_ledger_down`).
