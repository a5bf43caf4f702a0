# Leads in the ledger's rules, audits and disputes

A model-run developer examined these. "By reading" means that nothing was run.

| Lead | Result |
|---|---|
| `fund --max-cost` says that nothing was paid after a payment | [Reproduced and fixed](../bugs/fund-denies-first-payment.md). |
| `status` shows `kept_until_ms` too early after an expensive repair | [Reproduced and fixed](../bugs/status-understates-retention.md). |
| For 10 s after its recovery from a disk loss, a primary serves the active epoch's entries as recent | [Reproduced and fixed](../bugs/copied-entries-count-as-recent.md). |
| Audit retries lower the detection rate | [Fixed](../bugs/audit-retries-lower-detection.md). |
| Audits miss fetches of blobs stored within 10 s | [Reproduced and fixed](../bugs/copied-entries-count-as-recent.md). |
| Large market operations enter the Raft log | [Fixed](../bugs/oversized-offer-enters-ledger-log.md). |
| Anyone can set `is_saved_late`, which ends the postponement of a verdict | [Reproduced and fixed](../bugs/third-party-hastens-verdict.md). |
| Peer audits skip mostly deleted buckets | [Reproduced and fixed](../bugs/peer-audits-skip-mostly-deleted-buckets.md). |
| A release challenge can miss every live byte if under about 1% are live | Present, by reading. Not filed: M5 promises a passed challenge, which is always a sample. Two honest primaries hold the log, and their audits now sample such buckets. |
| A move to cheaper providers refunds the owner | Fixed with [shares of the escrow](../bugs/manager-payment-refunded-to-owner.md), by reading. |
| The new primaries earn the whole period of a move, and a move avoids the day's notice of a deletion | Present, by reading. A leaving primary loses at most one billing period of one bucket per move, and C12 promises only ended periods. Paying it that part from the escrow would shorten the term in every move. |
| A retired key's migrations continue | [Reproduced and fixed](../bugs/retired-key-finishes-migrations.md). |
| `account audit` pays again after exit 4 | [Fixed](../bugs/daemon-audits-are-repeated-or-dropped.md) while a challenge is undecided. An audit that a migration or a refused claim has made inconclusive has ended, and says so; its plan would stay inconclusive. |
| `rebalance --by latency` ignores prices | By reading, each move is [limited to its planned cost](../bugs/rebalance-accepts-price-rise.md). The planner was not examined. |
| An owner's `migrate` takes the offers of that moment | Present, by reading, and documented. With `--cheapest`, an offer must rise between the plan and the request. |
| An operator without credits or allowance cannot `withdraw` | Present, by reading. The fee is documented, and the allowance refills. |
| Unbonding does not restart at a release or closure | Present, by reading. The stake stays locked while the provider holds a copy, which it does while a challenge is overdue. |
| Ledger time freezes after the clocks step back | Fixed with [corrected-clock-freezes-ledger-time](../bugs/corrected-clock-freezes-ledger-time.md). |
| An index rebuild that exceeds `repair_delay_ms` starts repairs | Not run. The upgrade from `d96856e` rebuilds no index. |
| Without direct I/O, the page cache hides a disk outage from `is_disk_readable` | Not run, for lack of such a file system on a device that fails. |
| Four receipts seemed late, but yielded no evidence | Seen in one model-run test under faults. They were probably anchored in time, which is not confirmed. |
| A provider that restarts during a ledger outage dates receipts by its own clock | [Reproduced and fixed](../bugs/restart-in-outage-misdates-receipts.md). |
| In a ledger outage, a follower sends no receipts for a leader whose clock is over 10 s slow | From reading; not run. |
| Hand-offs between providers of different releases | From reading; the model-run test that named it did not run it. |
| A self-paid folder under an accepted manager lapses silently | Fixed: it needs `--request`, which `folder_and_import_of_a_vault_that_a_manager_renews_need_its_payment` checks. |
| Accepted prices follow the wrong primary | [Reproduced and fixed](../bugs/accepted-prices-follow-wrong-primary.md). |
| The payer's limit only falls | Present, by reading. After a move to lower prices and back, the renewal is shorter. The guide says that a bucket never costs more than it did, and `renew` and the daemon report the bucket. |
| The daemon skips, repeats or drops audits | [Fixed](../bugs/daemon-audits-are-repeated-or-dropped.md). |
| Lowering a plan cancels a lapsed receipt | Present, by reading, if the entry no longer fits. A later revocation or a later full quota cancels a receipt in the same way, which the rules state. |
| A take-over resets the daily budget | Present, by reading. The successor is another account with its own statement, so that day can cost two budgets, once. |
| Price moves ignore rejected renewals | Present, by reading. `/health` names each such bucket from 30 days before its end, and the guide names the remedy. |
| A failing disk is slashed before it is declared | [Reproduced and fixed](../bugs/audit-slashes-provider-with-failing-disk.md). |
| An audit's possession claim can delay a damaged disk's recovery | Not run with a large disk. A declaration of a loss ends the claim, and two other copies remain meanwhile. |
