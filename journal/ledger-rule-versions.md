# Ledger: rule versions, and signing only what a majority computed

## Problem

A node replays its log from its last snapshot with whichever release it runs. The rules had no version, so a release that changed one (3fa5a86 did)
derived other records from the same commands. A proof needs one node's signature and nodes never compared roots, so a rolling upgrade could give two signed histories.

## Versions

| Option | Result |
|---|---|
| A version in every log entry | Changes the entry's format, and says nothing about deadlines that a later tick handles. |
| Snapshot before each upgrade, and keep no old rules | A crash, or a node that was down, still replays old commands. |
| The leader adopts the highest version that all nodes report | Allows a rolling upgrade, but needs a negotiation, and a gate on every new command until it ends. |
| **A command `AdoptRules`, and nodes with different latest rules refuse each other** | Chosen. A leader that can commit has a majority with its own rules, so it adopts them before its first transaction. |

The cost is that a release with new rules restarts all ledger nodes together. Buckets with three healthy primaries do not need the ledger meanwhile.

The fixture comes from 678d78e's own state machine tests, with `Ledger::apply` instrumented to record each command, whether it was accepted, its number of records, and
the final root and balances: 114 logs and 304,253 commands. A log from a real cluster would have held no eviction, lapse or expiry. Random roots in heartbeats made the first
recording about 40 MB compressed. With constant ones, and without four floods, it is 560 KB.

## Comparing roots

| Option | Result |
|---|---|
| The leader writes its root into the log, and followers check it | A diverged leader stops every follower, and keeps signing. Followers also sign records after the last check. |
| Proofs carry a majority's signatures | Changes every proof file and verifier. It was [built later](ledger-membership.md), against stolen keys. |
| **A node asks the others for their root at its own size, and signs once a majority agrees** | Chosen. |

A proof of a record under the last confirmed head costs nothing extra, and needs no signature of its own any more. A proof of a newer record, and a
statement for a fresh read, waits one more round trip, which all waiting calls share. Unsigned answers of a node that has just diverged can be wrong for
up to 500 ms, until its next comparison.

A diverged node exits instead of copying the others' state. If its release is the cause, it would diverge again after each copy.
