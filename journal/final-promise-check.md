# The final promise check of release 0.4

## Problem

The [earlier checks](promise-check.md) had no browser client and no disk that returned `EIO` or hung, and their power losses never reverted a rename or a removal. The latest one reached almost no lapsed receipt,
failed challenge or repair. A model that had written none of the product ran this check on real processes. It then wrote two of the three fixes below and the test of the third.

The check found no lost write, fork or stale read. It found one hang, one misleading error and one slow restart, which are all fixed.

## Method

Each run had 6 to 8 providers, 5 ledger nodes and 2 relays in its own network namespace, on one 32-core machine whose load average was mostly between 50 and 180. The record and the scripts are outside the repository.

- **Disks.** Each data directory and bulk disk was its own ext4 image. A power loss killed the process and shut its file systems down without flushing their journals. A preloaded library made the reads, writes or syncs of one disk fail or hang.
- **Log clients.** Rust clients appended, deleted, granted, read, subscribed, exported and migrated in up to 16 buckets. The checker recomputes each root from the formats, and reads each bucket back from each primary.
- **File clients.** Three or four users each had two devices in Chromium and one in Rust, and in the later runs a second tab on one database. They queued edits of the same notes, wrote, read, deleted, proved, migrated and revoked devices.
  Each edit adds a unique line, so a lost or repeated edit shows in the files that a new device reads at the end.

At most one provider had a damaged disk or lied at a time. Outages hit any number of nodes.

**The checker can fail.** It reported each of 29 alterations of a real record. In a control run, every node returned to a disk that was 12 s old, which is outside the fault model. The checker then reported 20 lost file versions, 31 lost edits and
six halted buckets. An earlier control that skipped syncs before a power loss lost no write, and showed only that three providers had lost state.

## The runs

All used `dev` builds of the nodes and the release build of the browser package. The runs at `553ed438`, `37a97a58`, `c43b5242` and `f78f230f` had the package of an earlier commit. Four runs had no browser.

| Commit | Runs | Seeds | Calls | From Chromium | Result |
|---|--:|---|--:|--:|---|
| `d1672916` | 7, one of 30 minutes | 1 to 3, 5 to 8 | 206,989 | 18,793 | One flag, which is documented behavior |
| `553ed438` | 1 | 9 | 13,759 | 2,060 | **A wrong error** |
| `37a97a58`, `270affa7`, `c43b5242` | 4 | 10 to 13 | 77,258 | 7,178 | No violation |
| `e97b09be` | 4 | 21 to 24 | 123,940 | 14,735 | **A provider hung.** |
| `f78f230f`, with all three fixes | 4 | 21 to 23, and 23 again | 56,057 | 2,353 | No violation |

Two further runs ended early on an error in the script, and were repeated with their seeds. The figures below cover the first four rows.

| Faults | Count |
|---|--:|
| Power losses of providers; of ledger nodes; of both | 114; 31; 41 |
| Disks that lost power; those on which a name or a length reverted | 1,439; 315 |
| Periods of `EIO`; of a hung disk; of a full disk | 47; 85; 74 |
| Lost bulk disks; lost data directories; emptied nodes; restored providers; corrupted files | 15; 14; 43; 12; 34 |
| Kills; pauses; partitions; wrong clocks | 125; 105; 145; 35 |
| Pauses of nearly all providers for 50 s | 17 |
| Providers that withheld or corrupted; dropped blobs; equivocated | 21; 5; 2 |
| Killed browsers; killed relays | 69; 49 |

The clients completed 867 migrations, 69 imports and 168 revocations of devices meanwhile.

## The promises

These are the promises of the requirements, of [the guarantees](../docs/reference/guarantees.md) and of the guides that a client's record can show.

| Promise | Comparisons | Violations |
|---|--:|--:|
| A saved write has the signatures of two primaries. | 133,710 | 0 |
| No saved write is lost, and each checkpoint has the log's root and live bytes. | 572,303 | 0 |
| A sequence number has one entry, and a retry adds none. | 1,752,123 | 0 |
| Damaged data is never served, and no live blob is shown as deleted. | 796,000; 657,651 | 0 |
| A read includes the device's writes; a fresh read includes everyone's. | 69,955; 39,563 | 0 |
| A subscription delivers each entry once, in order. | 348,497 | 0 |
| A new epoch starts at the old root. | 854 | 0 |
| An inclusion proof matches the log; an export matches its checkpoint. | 6,587; 1,055 | 0 |
| Only granted keys write; read. | 298,112; 56,197 | 0 |
| A lapsed receipt yields evidence; a timely one yields none. | 59; 109,920 | 0 |
| Evidence of a lapsed receipt or a failed challenge verifies offline. | 200 | 0 |
| A provider that drops blobs yields evidence, and its buckets are repaired. | 5 | 0 |
| No verdict penalizes an honest provider. | 350 | 0 |
| Ledger reads are current, and an epoch has one set. | 9,870; 23,934 | 0 |
| A queued edit survives killed browsers, conflicts and imports; it is saved once. | 18,387; 23,539 | 0 |
| An edit that is shown as saved is readable on another device. | 1,788 | 0 |
| A saved file keeps its version; a read of a file is current. | 12,082; 19,258 | 0 |
| All devices of a user end with the same files. | 157 | 0 |
| A revoked device cannot write; cannot read a later file. | 168; 164 | 0 |
| A session's error is one that the call can have. | 3,204 | **1** |
| Every bucket saves and reads back after the faults. | 258 | 0 |
| A provider recovers or exits after its disk's fault. | Every such fault | **1** |

A run of 300 s had one disk fault at a time, so every bucket kept its quorum. None of its calls timed out, and none but audits and migrations took over 4 s.

The one flag was a guest's append that was refused, and saved after a later grant. The SDK documents that, so the checker now accepts it if the policy at the entry's position allows the writer.
After a first run without faults, it also accepts `not_found` for the history or the deletion of a file that was never saved or already deleted.

## Bugs

| Bug | State |
|---|---|
| [A read error at the end of a checked range hung the provider.](bugs/read-error-hangs-provider.md) | Fixed. Three runs that gave all providers read errors each showed it, and passed with the fix. So did the run that had found it. |
| [A deletion that an import overtook failed as unauthorized.](bugs/deletion-during-import-is-unauthorized.md) | Fixed |
| [A ledger node's restart took longer with every minute of a stalled repair.](bugs/ledger-restart-replays-repair-ticks.md) | Fixed. The run of 30 minutes that showed it was not repeated. |

## Thirty minutes of random faults

Two runs used `d1672916`. One is in the record above. The other was a release build of `bucketlog-bench run --providers 8 --buckets 3000 --rate 300 --blob-size 256..4096 --max-live-blobs 8 --read-fraction 0.1 --window 5s --duration 30m --migrations 1500 --random-faults --seed 7`.
It checked 542,435 operations without a violation. Sixteen writes timed out without a quorum. Its faults evicted all eight providers in turn, so only 253 migrations completed.

The table has the highest value of any process in each 5 minutes. The faults restarted the nodes every few minutes, so a slow leak would not show.

| Run | Process | Anonymous memory, MiB | Descriptors |
|---|---|---|---|
| The record | Provider | 180, 221, 268, 268, 231, 222 | 93, 102, 107, 118, 118, 137 |
| | Ledger node | 65, 106, 94, 94, 83, 122 | 61, 67, 48, 46, 65, 64 |
| | Relay | 12 to 14 | 56 to 79 |
| The benchmark | Provider | 185, 271, 232, 253, 237, 293 | 246, 315, 342, 332, 273, 312 |
| | Ledger node | 342, 512, 531, 321, 308, 242 | 95, 102, 107, 108, 119, 120 |

## The three required failure scenarios

Each is `bucketlog-bench scenario` in a release build, and none had a violation. The machine was busy, so the times show only that.

| Scenario | Commit | Result |
|---|---|---|
| `handoff` | `270affa7`, `c43b5242` | Each saved all 615,000 writes, with at least 8,723 and 6,942 in flight at a boundary. The slowest took 32 s and 2.4 s. |
| `migration --scale 0.3` | The same | 1.5 million entries, or 208 MB, moved under 200 writes/s. Writes paused for at most 171 and 122 ms. The full size needs more disk space than was free for it. |
| `faulty-primary`, which withholds | The same | All 300,000 writes to 50,000 buckets were saved. 96 and 432 abandoned receipts lapsed, and each had evidence within 39 s. |
| `--behavior slow` | `270affa7` | All were saved, and no receipt lapsed. |
| `--behavior drop-blobs` | `270affa7` | The verdict came after 38 s. The provider was slashed, and its 50,000 buckets were repaired after 213 s. |

The [overload run of the sixth check](promise-check.md#overload), with 400 devices a second and 40 migrations, saved all 116,100 writes at `c43b5242` and lapsed no receipt.

## The upgrade

Release 0.3 ran six providers, three of them with extra disks, and five ledger nodes. It held 3,000 buckets of a benchmark, and users with synchronized directories, guests, a revocation, an import, a deleted bucket and a paying company.
When it stopped, a device had an unconfirmed append with a receipt, another had three queued edits, two had local changes, and a migration had just been requested.

After the changelog's steps, after a restart and after a kill of all nodes, the check read each user's blobs from each primary, compared the directories and ran full audits. The proofs, the evidence and the archives of 0.3
still verified, and an archive imported. All 2,023 checks passed at `d1672916`, `270affa7` and `e97b09be`. Two earlier attempts stopped on errors in the script.

## The last changes

One script combined `devices revoke --with-enrolled` (7 variants), a revocation that the ledger loses (11) and refunds (7) with migrations, imports, deletions and outages. Its 808 checks passed at `270affa7` and `e97b09be`.
Its first run, at `553ed438`, had three expectations that were then changed:

- After an import is undone, the revocation also removes a grant that another device made. The manual says so for a grant whose origin is unclear.
- An import's bucket starts with the initial plan, and its deletion does not refund one day of that.
- If the ledger loses an import, `init --recover` exits 4 until the owner exports and imports on a device that saw it. The runbook now says so.

## Not reached

- No store exceeded a few GB. Only the hand-off and the faulty primary ran at the required counts, with small blobs.
- No browser but Chromium ran, and none lost its storage or used a shared folder. The Python and Kotlin bindings, WebDAV and the account daemon did not run.
- The record cannot show that nodes hold no plaintext, how leaders are chosen, or that credits add up. It trusts the SDK for signatures.
- No two primaries colluded, no client was modified, and the ledger's nodes did not change. The power losses tore no sector, except in the benchmark.
