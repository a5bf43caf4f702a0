# Smaller plans, and paying for what a bucket has used

## Problem

A company could not take back a plan of 50 GiB from a user who had cancelled. Three open bugs were related: a deletion refunded write allowance that was
[already used](bugs/known-refund-after-write-allowance.md), a small payment [restarted a large plan's grace period](bugs/second-payer-restarts-grace-period.md), and a disk that was
[full for 20 s](bugs/brief-full-disk-shortens-term.md) cost a bucket 354 of its 365 days.

The first three share one cause. The ledger sees no write, so it does not know a bucket's use, and whoever gains from a low figure can present an old checkpoint.

The options below were compared by argument. Only the chosen ones were built.

## Lowering a plan

| Option | Outcome |
|---|---|
| The payer sends a checkpoint | Rejected. An old one lets it store a terabyte at the price of a megabyte. |
| Lower at once, and let a primary object | Rejected. With a refund, a payer can end its user's term early. If the old term is kept to prevent that, an owner stores for years without paying. Without a refund, a reduction from 50 GiB to 1 locks the credits for over 10 years. |
| The ledger asks the primaries, and waits for two answers | Rejected. The quota would fall within an epoch. A proposer with the old quota could then make a proposal that both followers refuse for good, and disputes assume that limits only rise. |
| **A new epoch on the same primaries** | Chosen. The seal is final and co-signed, limits may already fall between epochs, and a receipt across an epoch is already exempt. |

It costs one migration's records and pause. **Two wrong guesses:** the first was that no provider code would change, since the ledger already resumes a failed migration on the same primaries. The first test, with one
primary down, timed out, and the second guess blamed that primary. But it also timed out with all three. Only a joining primary's `Ready` started a seal, and a resumption is sealed already. Active primaries now start it themselves
if nobody joins. The timeout is 30 s, because an open reduction keeps a repair from opening.

The write limit also bounds the entry count, and with it deletions and revocations. So a reduction keeps enough allowance for the log's entries, not only for its bytes.
The primaries get the old price for one more day, as after a deletion. Otherwise a reservation that is lowered within its billing period would be free.

## Used allowance in a deletion

| Option | Outcome |
|---|---|
| Never refund the current month's allowance | Rejected. It charges honest users, and leaves the later months of a long term open. |
| Primaries post a checkpoint whenever a bucket runs ahead | Rejected. It would also cover migrations, but at an estimated 37 transactions a second at full size. |
| The SDK lowers the plan first, and a deletion refunds no allowance | Rejected. An owner whose providers are down would silently lose credits. |
| Refund at once, and charge after the reports | Rejected. The balance can be transferred in between. |
| **Hold the write share until two primaries report** | Chosen. Without reports the owner gets everything after 10 minutes, so a failure never costs the owner. |

That left a way around: an owner moved its bucket to three free providers, which refunded the whole escrow. A migration has a final seal, so it needs no reports.
Paying the old primaries for all bytes written in advance was rejected, because every repair would then shorten an honest user's term. The first version paid them the difference of the write prices. An independent test found two bugs in it
within minutes: a move that was 9% cheaper, with a higher storage price, cut a term from 360 to 190 days, and each move to half the price and back paid for the same bytes again. Now only the move's savings on the
remaining term are used, and the bytes that they pay for are added to the earned allowance. So the term never falls, and no byte is paid twice.
A move at equal prices still shifts that income to the new primaries, which averages out, and gains the owner nothing.

## A move to lower write prices

A move with no savings, to free writes at a higher storage price, [still refunded the used allowance](bugs/move-and-deletion-refund-used-allowance.md).

| Option | Outcome |
|---|---|
| Keep the former prices for that range of bytes, until the earned allowance passes it | Rejected on paper. Where writes are free, so is a huge allowance, which passes any range within one billing period. |
| Count the bytes as paid, and record their whole price as a debt | Rejected on paper. Each move there and back would add to the allowance. |
| Deduct only from a deletion | Rejected. A lower plan, a second move and a purchase after a price cut also refund. |
| **Record the difference of the write prices, as a debt that falls with time** | Chosen. The existing rules price the rest at the current prices, so they are unchanged. |

The debt is paid in the one function through which all refunds pass, and from a move's savings. It falls to zero over the months whose allowance the bytes have used, in which the owner pays
the same monthly cost as before. A move back to higher write prices cancels that much of it. The three new tests failed without the change, and the reproduction on real processes now pays the price.

Two cases remain. An owner who runs three staked providers can move the escrow to them at equal prices. And a bucket that has paid its debt, and then moves to higher write prices and is
deleted, pays for those bytes at the higher price too, because a debt is never negative.

## The grace period under a lapsed plan

An earlier attempt rejected a renewal that buys less than the used grace period, and so let an honest company's bucket expire. Counting the used grace period alone would do the same, even to an empty bucket.
With reductions, the same renewal can fall back to the payer's plan, which ends the debt. Only a bucket that holds more than anyone pays for runs out of grace, like any unpaid bucket.
Time that a move to higher prices has cost does not count, and neither does an outage of the ledger.

## A full destination

The repair now retries a cheap destination that declined for lack of space, for `repair_delay_ms`, which is what a primary gets to return. A copy that times out is not retried, because one attempt can take a day.
The cost is that a bucket whose only cheap replacement stays full has two copies for up to twice the delay.
