# Paying providers without touching buckets

## Problem

Three million buckets pay three providers each, at 40,000 writes/s. Settlement may cost nothing per write, and nothing
per idle bucket per interval. Creation must still take under 2 minutes and 2 GB on a ledger node.

## Options

Only the last was built. The others were rejected on the arithmetic shown.

| Option | Why not |
|---|---|
| Sweep all agreements each billing period | 3 million row updates an hour, which is 830 a second on an idle network. |
| Providers claim metered use with a checkpoint | One transaction per active bucket per period, with two signature checks each. Most writes reach a bucket that was idle, so this grows with the write rate. |
| One stream of payments per payer | A top-up is one operation for any number of buckets. But an empty account must turn all of them read-only, which is a record per bucket or a payer table at each provider. An owner could also drain its payer by moving to expensive providers. |
| **A prepaid term per bucket, and one total rate per provider** | Chosen. |

A provider's row holds the sum of its agreements' rates. A second table holds, per provider and billing period, the rate
and the capacity that end then. Settling multiplies the rate by the elapsed periods and steps over those rows. It runs
when the row is used, and reads compute it without writing. All amounts are integers per whole period, so escrow drains
to exactly zero, which the property test checks.

Writes are sold as an allowance on the log's cumulative byte count, which each checkpoint already states. The cost is
that a bucket pays for its plan and not for its use, and that renewal is the payer's job.

One command's changes go through `EscrowBatch`, so 4,096 creations write each of 60 providers' rows once, not 200 times.

## Measurements

`load::measure_full_size` in the ledger's tests: 5 nodes on one shared 32-vCPU VM. Single runs at different load, so the
difference between the rows is not a clean measure of the agreements' cost.

| | Load average | Creating 3,000,000 buckets | Peak memory of a node |
|---|---|---|---|
| Before agreements | 44 to 78 | 63 s | 834 MiB |
| With an agreement row and record per bucket | 50 to 80 | 89 s | 912 MiB |
| The same, a later run | about 90 | 181 s | 965 MiB |

The second run missed the 2 minutes. A follower used 105 CPU seconds in both runs, so it waited more and did no more
work. In that run, renewing 600,000 buckets took 110 s, and settling all 60 providers for a listing took 8.7 ms.
Decisions were slower than before in both runs (at 2,000/s, p50 75 ms and 3.9 s, against 6.4 ms). The machine's load and
the compaction of the added rows are both possible causes, and no run on a quiet machine has separated them.

## What went wrong

- **Equal operations with one nonce.** The ledger first recognized a retry by the digest of the account's last
  operation. Two processes that sent the same transfer at once would both see success although one took effect, and a
  retry that arrived after another operation would be rejected although it had succeeded. Both were found by reading.
  An operation now has a random `request_id`, and the ledger keeps each nonce's digest.
- **Withdrawing everything.** The command first read the earnings and sent that amount. Under load, decision fees
  lowered the earnings in between, and 3 of 5 withdrawals failed. The ledger now determines the amount.
- **Prices during a migration.** With prices taken at the activation, a destination could raise its offer during the
  copy and consume the escrow. They are fixed when the migration opens. Repair ignored prices for the same reason that
  it needs no owner, and now takes an expensive provider last.
- **Relative terms.** A purchase first added a duration, so repeating an interrupted bulk renewal paid twice for its
  first part. It now names the end of the term.

## Deleting unpaid buckets

The ledger could close expired buckets by itself. But ledger time never decreases, so one large error of a majority's
clocks would delete every bucket. Closing takes an operator's request instead. The same error would still end all terms
and pay out the escrow, which a renewal repairs at a cost in credits.

A primary that issued a receipt for a delete or policy entry just before another primary closed the bucket can be fined
for its lapse. That is one small fine per abandoned bucket, and was left.
