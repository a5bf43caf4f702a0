# An independent check of supply leases, withdrawals, ledger recovery and payments

A model that wrote none of the code ran these tests on real processes, with a development build from about `2956800b` on a loaded machine. Each row is one run.

## Supply leases

Three `bucketlog-bench run`s had 5 providers, 3 ledger nodes, 60 buckets, 100 writes/s with deletions, and one audit a second for 50 s. Peer audits were off. Provider 0 had `outsource` for every blob.
The third run names its differences. No run had a violation, false evidence or an unsaved write.

| Further faults | Provider 0: passed, failed, inconclusive | The others |
|---|--:|--:|
| A restart, a pause, a partition and a clock offset of other providers; 12 s without a ledger majority; 20 migrations | 0, 23, 0 | 106, 0, 3 |
| A pause, a wiped disk and a clock offset of provider 0; a partitioned ledger for 12 s; a one-way partition of a peer | 0, 26, 2 | 107, 0, 0 |
| Half of the blobs dropped, peer audits on, 500 writes/s and no deletions; one peer withholds for 10 s, and another restarts | 0, 24, 0 | 105, 0, 0 |

The three inconclusive results of the first run give the reason that a bucket was changing its primaries.

A further test moved a bucket to such a provider, and then restarted a supplier, paused the ledger for 12 s, and restarted the ledger and both suppliers. The provider answered one release challenge,
and the former primary still had its copy 30 s after the last restart. With an honest provider, the former primary was released.

## An unconfirmed append at a revocation

An `append` reached one primary, which issued a receipt and was paused. Each of ten sequences then left exactly one copy. Besides the revocation and the repeated `append`, they had migrations away from that primary and back,
its restart, a second primary's outage, a paused ledger, an import, a second revocation, or three repetitions that were killed.

## A resumed ledger that predates a change of its nodes

Four providers ran, and one device wrote. Only one old disk remained. Every saved write was readable afterwards, and a migration, `init` and a proof worked with a minority of the current nodes stopped.

| Nodes | Lost changes | Who knew them | Also | Until all current nodes voted |
|--:|--:|---|---|--:|
| 3 | 1 | Providers | | 54 s |
| 5 | 2 | Providers | A lost migration, and no writes during the recovery | 52 s |
| 3 | 2, the second of which replaced the new node | Providers | All providers restarted | 65 s |
| 5 | 2 | Providers and the profile | The same as in the second row | 5 s |
| 5 | 2 | Providers | The leader restarted during the restoration | 76 s, with a second `resume` |

If only providers know the change, `resume` returns after 4 s and lists the retired nodes as missing. Until the restoration ends, the ledger may run on a bare majority of the earlier nodes.
The leader's restart then stopped it, although all five current nodes ran. A plain `ledger resume`, which `/health` advised, restored it. In a further run without that command, it was still stopped after 90 s.

## Departed providers

Three providers departed, one of them after the repair of its bucket. None was listed, and `init` and `migrate` refused the one that they named. One operator withdrew its exact earnings, and another got its stake back after `exit`.
After a restart of the ledger all three returned, one with an empty disk and `accept-disk`. The two that had not exited took a bucket and passed an audit.

## Allowance that was used in advance

The bucket had a term of 360 days, and had written 8 MiB of its 12. The prices were 0.01 for storage and 1 for writes, so those bytes cost 0.0234 credits.

| Moves | First version | `975befc2` |
|---|---|---|
| To prices of 0.06 and 0.1, which is 9% cheaper | **The term fell to 190 days, and appends were refused.** The command had announced a longer term. | 360 days |
| Three times to half the prices and twice back; a deletion | **The owner paid 0.0400, and appends were refused.** | 0.0235 |
| To prices of 0.0725 and 0, which cost the same; a deletion | The owner paid 0.0236. | **0.0001** |
| Two primaries in turn replaced by ones with free writes; a deletion | The owner paid 0.0235. | **0.0196**, and the first to leave got half of its price. |

So the [first fix](plan-changes.md#used-allowance-in-a-deletion) repaired two bugs and caused a third: a deletion charged the new write prices for the bytes that the move's savings had not covered.

## Not reached

- A small loss, more than 1,024 claims, and loads above 500 writes/s.
- A partition of only the two suppliers from the ledger, and the deletion of a whole bucket during an audit.
- A withdrawal in a shared folder or through the SDK, and the dispute of a withdrawn entry's receipt.
- An operator's change that competes with a restoration, and a retired node that runs during `resume`.
- A departed provider that is evicted or has an open challenge, and payments in a repair or a manager's move.
