# An independent check of the redesigned audits

A model that wrote none of [the design](conclusive-audits.md) read it, and then tested it on real processes. The machine had 32 cores and a load average of 60 to 175, so no time here is a
benchmark. "Before" is 7e78e794, and "after" is 3bc4e70a, which has the fixes below.

## Findings

Reading found the first three. No run with random faults reached them.

| Bug | Status |
|---|---|
| [A return permits a fetch in a release challenge](bugs/return-permits-fetch-in-release-challenge.md) | Fixed |
| [Later claims end earlier ones](bugs/later-claims-end-earlier-ones.md) | Fixed |
| [Declared losses postpone the release](bugs/declared-losses-postpone-release.md) | Fixed |
| [An exit cancels a challenge without liability](bugs/exit-cancels-unliable-challenge.md) | Open. It showed in 3 of 3 runs, and the run without the exit had 13 verdicts. |

## Promises

The runs are of "before", unless marked.

| Promise | Run | Result |
|---|---|---|
| A silent primary denies the others no result. A primary that fetches on demand never passes. | `audit` and `audit --full` of an outsourcing primary: alone, beside a paused peer, beside one that restarts every 5 s, and in a lag period that it keeps open | 8 of 8 gave evidence against it, and passed the healthy peer. |
| A liable provider cannot escape. | The original `exit-cancels-running-challenges` | Slashed in 3 of 3, and 1 of 1 after. In two, `audit` exited 0 for the new primaries, and only the peers' challenges gave verdicts. |
| | Variants: an exit and five restarts, an exit and a kill, an exit with outsourcing, and the owner's migration | Slashed in 4 of 4 |
| Old copies are released only after a sound check. | The original `last-joiner-passes-release-challenge` | 26 of 29. The script [was wrong](test-changes/audits.md#replaced-by-that-check). Its replacement passed 32 of 32: 8 before, and 24 with the fixes. |
| An honest provider gets no evidence, and is released. | Three `account audit` of 6,000 samples during seven removals, a migration and a former primary's restart | No verdict, and both copies released. The audits exited 4, because the epoch ended. |
| | Audits under claims during a revocation, `rm` with `gc`, an import and `delete-bucket`, with the fixes | No verdict. They exited 1, 0, 0 and 4. |
| Open challenges survive an upgrade. | 0.3 with overdue, offline and release challenges, and then every node restarted on the new code | Before and after: both evidence files of 0.3 verified, the provider without blobs was slashed, no other was, the copies were released, and all audits passed. |
| Earlier bugs stay fixed. | The 45 reproductions of the ledger's rules | 39 passed. Three more passed once they gave `delete-bucket` its `--current`. The other three [did not pass on 0.3](original-reproductions.md) either. |
| | The ten of those that concern audits and releases, after | 10 of 10 |

Two earlier runs of the upgrade had only 15 dropped blobs, and one evasive provider had 16 challenges of one position each. Those providers got verdicts but no slash, which I first took for a bug. A former primary
may declare 16 blobs lost within its allowance for damage.

## Under load

`bucketlog-bench` checked the clients' history in each run. None had a violation or false evidence.

| Run | Code | Result |
|---|---|---|
| `scenario handoff --scale 0.2` | Both | 30,000 writes saved in each |
| `scenario migration --scale 0.02` | Both | About 101,000 entries moved in each |
| `scenario faulty-primary --scale 0.1` | Both | 30,000 writes saved in each; 309 and 341 lapsed receipts with as many verdicts |
| The same with `outsource`, and with `evasive`, at `--scale 0.05` | Before | Slashed, with a verdict after 45 s; avoided |
| `--random-faults`, seeds 1 to 3: 8 providers, 300 writes/s with deletions, 150 migrations, 150 s | Before | All three primaries passed in all 869 audits. |
| Bit flips with a 20 s scrub, a kill, a wiped disk, a restart in a 15 s ledger outage, a pause and a power loss, with 150 migrations | Before; a debug build with the fixes; after | Of 1,218 results, 3, 1 and 0 were inconclusive, and none failed. The median audit took 9, 32 and 4 s, and the slowest 121, 242 and 134 s. I did not find out why the slowest take so long. |
| `benchmarks/audits/faults.csv` with 4 of only 16 providers faulty, and 1,000 writes/s | After | Healthy primaries passed 320 of 323. The quoted reason of the rest was a bucket with two faulty primaries, and 827 writes went unsaved. Both providers that drop 10% had a verdict within 39 s. |

In the last run the outsourcing provider passed 2 of 30 audits, and the one that only drops blobs 5 of 21. A bucket had about 20 blobs, so about 12% lose none.
The benchmark does not check that for each pass, so four runs of the CLI did, after the fixes. Each audited 48 buckets of 8 blobs at once, just after a write to each. The
provider dropped 10% of its blobs and fetched them on demand, and in two runs it had just been offline.

| The bucket | Passed | Evidence | Inconclusive |
|---|--:|--:|--:|
| Had no dropped blob | 77 | 0 | 0 |
| Had one or more | 1 | 40 | 74 |

In the one pass, the provider had fetched both dropped blobs 170 ms before the audit started. Its hook keeps a blob for a second, and the audit took 170 ms, so it held them throughout. No audit passed with a fetch during
it. The healthy primaries passed all 192. The inconclusive results fit [the queue's limit](bugs/concurrent-failing-audits-time-out.md).

The 827 unsaved writes are 2.8% of the load, and 2.5% of the buckets are expected to have both the killed and the withholding provider. The checker found no `timeout` violation, so each was in a bucket without a quorum.

## Not tested

- Two [limits of the design](conclusive-audits.md#limits): a supplier that takes part in a round late, and a release challenge while both peers are cut off from the ledger.
- A peer that sends false fetch counters. The benchmark has no such behavior, and the restarting peer only changes its counters.
- A flood of requests for claims. A provider queues 256 buckets per 250 ms and refuses the rest, so one user with many buckets may delay the claims of others.
- A supplier that has missed the seal and whose feed has been silent for under 3 s. It still takes a confirmed primary for a joining one.
- An `account audit` that 0.3 left unfinished. Its plan no longer decodes, so by the code the command starts a new one and pays again.
