# Voting again after a loss of disk state

## Problem

A primary with an old or empty disk may have forgotten a vote. The starting design has it register a new incarnation, after
which the ledger and its peers refuse the old one's statements, and recover each bucket from both peers. That design had
been reviewed on paper only. Working through it gave three defects.

## Defects and options

**A cheat can block a bucket for good.** X proposes V to A and W to B, and then registers a new incarnation. The ledger now
refuses both of X's signatures, and "a follower never yields" leaves A and B with no way to agree.

- *Let the ledger accept old proposals.* Rejected: X could then submit an honest primary's forgotten proposal after
  another value was decided.
- *Let a follower yield when both peers cast first votes for another value.* Chosen. One of them is honest, so the
  follower's own value can never get three votes. The votes must not be older than the incarnations that the follower knew
  when it voted; otherwise a forgotten vote of an honest peer would qualify.

**Adopting a reported vote is unsafe together with that rule.** The first draft had a recovered primary cast its first vote
for the one value that its peers reported. H votes for W, which only X sees; H loses its disk, adopts V from F's report,
and V is decided directly; X then shows F the old vote for W, F yields, and the ledger decides W. So a recovered primary
casts no first vote in a round with a reported value. It only yields, and the ledger finishes that round.

**A counter does not detect every rollback.** After a restart from an old disk the counter advances again, and soon passes
the value that an absent peer saw. Signatures therefore carry a random boot ID and the durable journal position, and the
store remembers how far each boot got. A late witness then still reveals the rollback.

**Reports of votes that no longer exist block a bucket.** The simulator found this one. At first a primary that abstained
passed on the values that had been reported to it, and one that was recovering reported the ballot on its old disk. With
two disk losses in one round, each of the two then held a report against the third primary's proposal, and neither could
yield, although all three were honest and up.

- *Replace reports with newer ones while abstaining.* Rejected by argument: it adds a second exchange, and passed-on values
  would still circulate.
- *Report only the current incarnation's own first vote.* Chosen. A directly decided value has the vote of the one primary
  that kept its disk, so nothing is lost. Passing values on had also stopped a third disk loss in the same round from starting
  a second history. An abstaining primary now marks its report as that of a recovering one, which has the same effect.

## Rejected: a new incarnation at every start

It needs no detection at all. But a restarted primary could not vote until the ledger and both peers had answered, so one
dead primary and one ordinary restart would stop the bucket.

## Remaining limit

If a cheating peer reports a vote that does not exist and then goes silent, the recovered primary cannot tell it from an
honest report, and the round waits for that peer. This takes two faults in one bucket, and costs progress only.

The same happens if an honest peer reports a real vote and then fails for good: from the recovered primary's view, the other
peer may be a cheat that helped to decide that value. So a primary counts as its bucket's one fault until the round that was
open at its recovery has finished, and not only until it votes again.

## Starting without witnesses

A provider used to wait 0.8 s for the ledger and its peers, and then trusted its disk. It could then serve an old log, and
cast a second vote for a peer that hid the rollback.

- *Wait for the ledger.* Rejected: three restarted primaries must save while it is down.
- *Wait for all peers.* Rejected: one of 60 is usually down.
- *Wait, per bucket, for both other primaries or for one and the ledger.* Chosen. It is the quorum that a round needs anyway,
  so it costs no progress, and it overlaps the witnesses of every earlier round.

That rule still applies to each bucket. The disk as a whole is [confirmed first](disk-confirmation.md), so three restarted primaries now wait for the ledger.
