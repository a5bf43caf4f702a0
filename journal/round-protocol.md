# How a round is decided

## Problem

The promise is "no two conflicting signed roots, ever", with one cheating primary of three. Plain 2-of-3 signing fails it:
X signs one root with A and another with B. The starting design decides a round first (three votes, or two and the ledger)
and signs roots afterwards. It costs two provider round trips and three serial fsyncs per write, so the question was which
of those can go.

## Options

All of these were evaluated by argument, not by measurement.

| Option | Saves | Outcome |
|---|---|---|
| Votes sign the new root, and the proposer signs last; a checkpoint is 3 of 3 | One provider round trip | Rejected. It is fork-free, but a follower whose proposal loses has signed a root that conflicts with the final one. The promise is about signed roots, and "two conflicting root signatures are proof of cheating" would be lost. [Locked co-signatures](locked-cosignatures.md) later saved that round trip. |
| Skip the proposer's second fsync, and never yield after a restart | One fsync | Rejected. If A and B both propose and both restart while X is silent, neither can yield, and the bucket is blocked. |
| Exempt one primary per round from yielding, so that it needs no second fsync | One fsync in a third of the rounds | Rejected. The exempt primary cannot depend on a clock, so it is the leader only a third of the time, and p99 would not move. |
| Store only a "has co-signed" flag in the second fsync, not both votes | About 640 bytes per round | Chosen. The flag is what forbids a yield. After a restart the followers repeat their votes, and one of them is enough for the ledger. |
| Send the commit urgently only to the follower that voted first | 2 of 8 packets between providers | Chosen. One co-signature completes the checkpoint. The other commit and its reply share a later packet, and are the fallback if the first follower fails. |
| Send the next proposal together with the commit | One round trip on a busy bucket | Not built. It needs two unfinished rounds per bucket. With one, storage only ever holds checkpointed entries, and every read has a checkpoint. |

## Simplifications of the starting design

- **The proposer's signature is an ordinary vote.** The ledger then needs one rule, "two primaries support the value",
  and equivocation has one form, "two votes in one round".
- **No redirects.** A primary that does not lead forwards the entry and keeps it. It sees the round as a follower anyway,
  so it can send the receipt and the proof itself, and a wrong client clock costs one hop instead of a loop.
- **No per-peer change feeds.** A directly decided round has all three votes, so each primary holds it and completes it
  after a restart. Only ledger decisions can be missed, and the ledger's feed already lists them per provider. The healthy
  path writes nothing for catch-up.
- **No signed nonce on fresh reads.** The answer arrives on a TLS connection authenticated by the provider's key.
- **The writer's signature is outside the entry ID.** Inside it, signing the same entry in another batch would give
  another ID and defeat exactly-once appends.
