# Competing proposals while the ledger is down

## Problem

Buckets with three live primaries must keep saving when the whole ledger is down. A process test of this failed in 2 of 4
runs on a loaded machine. Pausing one provider for 600 ms during the outage reproduced it on an idle one: 94 of about 1,500
writes unsaved and 17 lapsed receipts. The client took the write to the next primary, which proposed it, and the paused
leader then proposed too. With two first votes for different values no direct decision is possible, and yields count only
at the ledger. The starting design has this gap: its progress rule assumes one proposer.

The first guess was the window boundary. A 700 ms clock offset without a pause left no write unsaved, which ruled it out.

## Options

| Option | Outcome |
|---|---|
| The three primaries pick one of the proposals by unanimous yields | Unsafe. A cheat can pair any honest vote with its own and obtain a ledger decision, and an honest primary cannot tell a dead ledger from a partition. |
| All three sign a release, then co-sign an empty round | Safe, but it can block for good. If A has released, B has co-signed a ledger decision and X falls silent, A can never co-sign. That trades an outage-long stall for a permanent one. |
| Numbered attempts within a round, as in Paxos: a release moves a primary to the next attempt, where it may support only the ledger's earlier decision unless it holds all three releases | Complete on paper, and not built. It changes the vote format, the ledger's decision rule, equivocation evidence and disk-loss recovery, all of which carry safety, to remove a stall that ends with the outage. |
| One fixed proposer per bucket during an outage | Rejected. A paused primary resumes believing that the ledger is up, and proposes. |
| Reserve the round with both peers before proposing | Chosen. It is unsigned, is not stored, and leaves the voting rules alone. It costs one round trip per round, during outages only. |

A primary counts the ledger as silent after 450 ms without a feed message, and checks this at every step, so one that
resumes from a pause knows at once. The link's own timeout of 3 s was too late for the schedule above.

A review by a second model found no effect on safety, since a reservation only delays a proposal. It found one on latency: with
one primary down, no reservation could succeed, so a feed that was silent for 1.5 s while it left a paused ledger node stopped
those buckets although the ledger worked. A disconnected peer's grant is no longer required. A *paused* peer's still is.

## What remains

A round that gets two proposals before either proposer has noticed the outage waits for the ledger. Nothing is lost, and
the other buckets continue. Numbered attempts would remove this case.

A second look found no smaller safe design:

| Option | Outcome |
|---|---|
| A primary that has released may still co-sign the ledger's decision once a peer shows its own co-signature | Unsafe. X gives its co-signature to A and its release to B, who then co-signs the empty round with X. |
| The empty round needs a second exchange, in which each confirms that it holds all three releases | Safe, and it blocks as before: A has confirmed, B has withdrawn its release and co-signed the ledger's decision, and X falls silent. |

A primary cannot tell "B co-signed and X failed" from "B lies and X has finished the other round". Only a second ledger decision
separates them, and that is the design with numbered attempts.
