# An independent check of the company's tools and the ledger's membership

A model that wrote none of this code listed what the company guide, marketplace.md, ledger.md and the runbook promise, and ran the commands on real processes of a
development build. Each network had its own network namespace. The load was one or two command-line clients at a few requests a second, so it says nothing about scale.
The tables show the first run of each scenario. After the two fixes, all but the failed audit and the lost replacement ran again on a build with the
[shared signatures](shared-signatures.md). They held, and no confirmed write or transfer was lost.

## The company's tools

| Promise | Run | Result |
|---|---|---|
| The guide's commands work as written. | All of its blocks as one script | **Failed.** The sign-up read the token before the daemon had written it, got 401, and `curl` exited 0. The guide now waits for `/health`, and passes. |
| Invalid input gets an error, and a repeat costs nothing. | Empty, binary, UTF-16, truncated, BOM and CRLF, upper case, 8 and 9 MiB, 5,000 equal lines | Held. Over 8 MiB gets 413. A repeated request for a deleted bucket gets 200. |
| A lapsed receipt becomes evidence, and nothing is paid twice. | Two paused followers; two daemons with the receipt, one killed twice | Held: one deposit, which returned, and both evidence files verify. |
| Each receipt is checked. | After a migration, an import, a deletion, and a revoked delegation | Held. |
| The same | After renewals have used the budget | **Failed**, and [fixed](bugs/renewals-block-disputes.md). |
| The budget holds. | 24 concurrent sign-ups, and then a renewal | Held: 0.468 of 0.47 credits. |
| Buckets stay paid and placed. | Terms of 30 s, two daemons with one directory, kills, a dead provider, and a ledger outage of 40 s | Held. The outage outlasted the term, so writes were refused until a second after it. All 530 confirmed writes read back. |
| A failed audit leaves evidence. | A dead provider, with a daemon that is killed during the audit | Held: two files, which verify. With a period of 15 s, shorter than the audits take, it was not audited again in 140 s. |
| A statement leads from its opening to its closing balance. | After most of these steps | Held. |
| `fund --lower` loses nothing, and never falls below the use. | Under a guest's writes; with an open migration; with one and two primaries down; then a revocation | Held. It is refused during the migration and with two down. All 287 confirmed writes read back. |
| The same | Three ledger outages, 50 to 200 ms after the command started | Held, with one refund each. In the first, an append also failed until the ledger returned. |
| A part of a deletion's refund waits for the primaries. | Two primaries down, and then started | Held: the rest arrived within 20 s of their start. |
| `import --request` buys the prepaid term, and `delete-bucket` refunds. | By hand and through the daemon, also after `--lower` | Held. |

## The ledger's membership

| Promise | Run | Result |
|---|---|---|
| The next leader continues a change. | Five replacements among five nodes, each with a partition of 8 s around the leader, 0 to 1 s after the approval | Held. All 116 writes read back, and 119 transfers arrived once each. |
| An offline caller needs a new file only if no known node answers. | Providers and a device offline through two or three replacements of three nodes | Held. With the old file the device could append, but its `status` exited 4, with a hint that does not name the file. |
| Callers store the new nodes. | A daemon through the replacement of all three nodes, and then restarted | **Failed**, and [fixed](bugs/daemon-forgets-ledger-nodes.md). |
| An upgraded network keeps its data and can change. | Release 0.3 with a migration, an import and a deleted bucket; the changelog's steps; three replacements, a removal and an addition | Held. Its receipt, proof, continuity proof and two archives verify before and after, and an archive imports. |
| `resume --accept-data-loss` continues from the remaining log. | A log from before a replacement | **Failed.** [The bug](bugs/resume-undoes-change-of-nodes.md) is open. |

## Not run

- A budget across midnight, a receipt that reaches its 24 hours, 100,000 open receipts, and a full disk under the daemon.
- The daemon's moves away from an avoided provider, `--except`, and a ledger outage in the middle of a deletion or an import.
- A partition at a chosen step of a change, a relay across a change, and a retired key that still answers falsely.
