# A ledger node's restart took longer with every minute of a stalled repair

Status: fixed. Rank 3. Promise: L3.

**Found by** [the final promise check](../final-promise-check.md), in 30 minutes of random faults that evicted all eight providers in turn.

**Symptom.** After a power loss of all nodes, no write was saved for 1 s early in the run, and for 18 to 20 s near its end. The machine's load average was 110 to 175 throughout. Nothing was lost.

**Cause.** Only the log's bytes and the memtable's size started a snapshot. While a repair finds no replacement, each tick searches again for up to 256 buckets, and writes almost nothing.
A restart repeats all of those searches. These are the CPU times of a release build from its start until `/health` answered, for each of five nodes:

| Log since the last snapshot | Bytes | CPU time |
|---|--:|--:|
| 80 s in which the ledger decided 20,000 rounds | 4.7 MB | 0.24 to 0.32 s |
| 100 s with one evicted provider of three, and 3,000 buckets | 0.66 MB | 0.46 to 0.68 s |

At the second rate the 16 MiB between two snapshots last for over 40 minutes.

**Fix.** A node also takes a snapshot after each `snapshot_interval` of ledger uptime, 2 minutes by default. A replay advances that uptime too, so frequent restarts cannot prevent it.

**Options.** A limit on the number of entries would add snapshots at a high load, where the bytes already bound the replay. A limit on the measured time of applying them would need a timed test.

**Cost.** A quiet ledger flushes a small memtable every 2 minutes.

**Test.** `ticks_alone_cause_snapshots_so_that_a_restart_replays_few_of_them`, which timed out without the fix.
