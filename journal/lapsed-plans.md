# When an owner stops paying for a larger plan

Two promises meet here. Nobody can raise what a payer pays per month, and a bucket that fits the payer's plan continues. The model checked only the first.
Under version 5 of the rules:

- A renewal of the payer requests the reduction once its limit is too low for the plan and no other account has a share in the escrow. It pays no notice for the owner's part.
- If the bucket's use keeps the plan above the payer's, the next attempt waits for a day, so that it opens no hourly epochs.
- While a bucket costs more than the limit, a renewal leaves a fifth of the requested term either to the bucket or unspent.

The last rule answers a deficit. A higher cost consumes the payer's credits before their time, but they still count against its limit. With the whole term
consumed, each later renewal could buy only the time since the previous one.

| Option | Why not, or why |
|---|---|
| Forget the consumed credits at each reduction | An owner could repeat that, and multiply the payer's cost. |
| Let the payer buy nothing beyond the owner's term | The deficit would be zero, but a bucket that has moved to higher prices would get no renewal until it has lapsed. |
| Keep a reserve | Chosen. It only ever lowers a payment, so the bound on the cost holds, and it also covers a temporary move. |

The rest of a deficit remains, so such a bucket is renewed more often and for a shorter time. A deficit that 0.4 has left is not reset. The daemon names
that bucket, and one renewal with twice the `--max-monthly-cost` ends it. The same holds after one long prepayment under an owner's plan, which `renew` warns of.
