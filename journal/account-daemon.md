# The company's daemon

## Problem

A company needed a daily renewal, an hourly rebalancing and one audit job for each of 60 providers, and nothing disputed for a user who was offline. One daemon must replace them within a budget,
and pay nothing twice if it is killed or started twice.

## Paying once

Renewals and sign-ups raise a value to a minimum, so they can be repeated. An audit cannot: each has new random challenges. A second daemon would also double the day's moves.

| Option | Outcome |
|---|---|
| A lock file | Rejected. It does not cover a second machine, which is why a company would start a second daemon. |
| Derive the challenges from the date | Rejected. A challenge names a checkpoint, and two daemons read different ones. |
| One leader, elected on the ledger | Rejected. A paused leader still acts after its lease, and a restart has to wait for it. |
| **A lease on the ledger for each slot of a job** | Chosen. It is one row per account and job. Whoever gets it runs that slot, and nobody renews or releases it. |

So a slot runs at most once. An audit is planned before its lease is taken, because planning is free and takes 15 s, and the plan is stored right after it. A daemon that is killed between those two steps, or during
a batch of moves, skips that slot.

## The budget and the statement

A local count of the spending is lost with the disk, and misses a second daemon. The statement needed the ledger to record payments anyway, so the budget reads today's row of it.
A process also reserves what it is about to pay. Two processes do not see each other's reservations, so they can exceed the budget by one payment.

The ledger keeps totals per account, day and kind, and no single payments: a renewal of 3 million buckets is 3,000 transactions. Every change of a balance goes through one function, and the seeded market test
checks that each account's days lead to its balance.

## Receipts

The first version would have burned a deposit for each honored receipt. Only a reader could ask a primary for a proof, so the company could only dispute and lose. A payer or manager may now ask for the proof of an entry by its ID,
which it knows only from a receipt. It gets the header that it already has, and no blob.
