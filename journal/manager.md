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

## Runs

Each row is one run of `bucketlog-bench scenario manager` on a 32-vCPU AMD EPYC machine.

| Buckets, providers, writes/s | Machine and build | Moves | Renewal of all | Violations |
|---|---|---|---|---|
| 150,000, 12, 2,000 | Shared; development | 1,500 in 8 s | 26 s | None |
| 450,000, 16, 6,000 | Shared, at a load average of 70 to 100; development | 4,500 in 66 s | 139 s | None |
| 3 million, 60, 40,000 | Idle, without AVX-512; release, f980c8b | 30,000 in 159 s | **Unfinished** when the run was stopped, 600 s after its start | Not checked |

The full-size run is incomplete. Its load ended after 140 s at the disk limit of 72 GB, 39 s before the last move. During the moves the
writes in flight rose three times, from 3,000 to 116,000, 145,000 and 41,000, and recovered within 22 s. The cause was not traced.

An account's transactions have consecutive nonces, so a renewal waits for each commit. With the ledger's rate limit disabled, the first
row's renewal took 21 s, so that limit is not the main cost. Larger or pipelined transactions were not tried.
