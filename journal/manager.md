# Payers and managers

## Bounding a payer's bill

A renewal paid for the current plan at the current prices. So an owner who bought a large plan for a day, or a provider who raised its
price, set the company's next bill.

| Option | Result |
|---|---|
| Only the payer may change the plan. | Rejected. A user could not buy more space, and prices remain. |
| An owner who changes the plan becomes the payer. | Rejected. The bucket silently leaves the company's renewals, and expires. |
| A renewal reverts the plan. | Rejected. The bucket can then exceed its quota. |
| Refuse every renewal that costs more. | Chosen for a price rise, where the payer can move the bucket. |
| **Pay the agreed monthly cost, for a shorter term.** | Chosen for an owner's change. The bucket stays writable, and the command warns. |

A property test over random actions of the owner and the providers found two leaks in the first version: a rounding allowance of 2 units that
raised the limit, and a term prepaid under a higher limit.

## The manager

| Question | Chosen | Rejected |
|---|---|---|
| Listing an account's buckets | A paged scan of the agreements, 16,384 per query | An index by account, which adds a row per bucket and role to every ledger node for a daily query |
| Storing delegations | One shared row per distinct delegation, and its hash per bucket | A list of operators per bucket: 5.8 GB for 3 million buckets and 60 operators |
| Auditing | Ledger challenges, whose answers the manager never sees | A read grant, which needs a policy entry in every bucket and gives the manager the ciphertext |
| Import for a user without credits | A signed request, as at sign-up | Transferring the old bucket's agreement, which leaves no paid copy during the import |
| Destinations | Spread over the best quarter of the providers | The best three, which would receive all 30,000 copies |
| Resuming | The plan is stored in the profile | Planning again, after which `--limit` would count from zero |

A manager must not be able to delete. It could have, by moving a bucket to its own expensive providers and so draining the escrow. A manager's
move may therefore at most double the cost, and does not bring the end of the grace period forward. An owner's deletion pays the providers for
one more day, so that creating, filling and deleting buckets is not free.

## Replacing the company's key

A leaked key could move every bucket, and only each of 3 million offline owners could revoke it.

| Option | Result |
|---|---|
| The key hands its buckets to another, in batches. | Rejected on paper. It takes as long as a renewal, and a thief who is first locks the company out, so its buckets expire. |
| The key names any successor at any time. | The same race, in one transaction. |
| **A successor is named once, in advance, and only it can take over.** | Chosen. The thief cannot change it. The cost is that a lost successor key cannot be replaced. |

Rows keep the key with which they were written, and each read maps it to the current one: one more lookup, or two after a rotation, however many there
were. A retired key may not create buckets, because its successor's renewals would pay for them.

## Renewing 3 million buckets

The first renewal did not finish at full size. It had three costs:

| Cost | Change |
|---|---|
| The ledger charged the address 40 µs per bucket, as if each had a signature. At the default 0.4 cores, that alone is 300 s. | 10 µs, or 75 s |
| Each bucket scanned the tree for its earlier limits, and a quote read the rows of expiring loads. | A point read, and none |
| Consecutive nonces made each of 2,930 transactions wait for the previous commit. | Eight in flight |

Consecutive nonces cannot simply be sent together, because the leader verifies transactions in parallel and can reorder them. So a renewal may take any of its
account's next 16. Larger transactions were rejected, because no round is decided while one is applied. **The three changes were timed only together.**

The run below then took a ledger node to 2.9 GB of resident memory. Snapshots followed only the log, in which a renewed bucket is 32 bytes. They now also follow the memtable.
That was not measured again at full size.

## Runs

Each row is one run of `bucketlog-bench scenario manager` on a 32-vCPU AMD EPYC machine, before those changes.

| Buckets, providers, writes/s | Machine and build | Moves | Renewal of all | Violations |
|---|---|---|---|---|
| 150,000, 12, 2,000 | Shared; development | 1,500 in 8 s | 26 s | None |
| 450,000, 16, 6,000 | Shared, at a load average of 70 to 100; development | 4,500 in 66 s | 139 s | None |
| 3 million, 60, 40,000 | Idle, without AVX-512; release, f980c8b | 30,000 in 159 s | **Unfinished** when the run was stopped, 600 s after its start | Not checked |

The full-size run is incomplete. Its load ended after 140 s at the disk limit of 72 GB, 39 s before the last move. During the moves the
writes in flight rose three times, from 3,000 to 116,000, 145,000 and 41,000, and recovered within 22 s. The cause was not traced.

The [guide](release-0.3-figures.md#managing-3-million-buckets) has the complete run, at 5dfe43a on separate machines. The ledger's rate limit was off while the buckets were created. Its checker
found no violation in 6.7 million writes, and read 50,000 buckets back. The second generator saved its 11.2 million writes, and was stopped during its check. The p99 fell
slowly throughout, to about 70 ms at the end; against that, the moves' p99 is 1.2x and not 0.87x.

A first attempt was void: two ledger nodes took over 4 s to stop and so were not restarted, and one generator with two threads could not send 40,000 writes/s.
