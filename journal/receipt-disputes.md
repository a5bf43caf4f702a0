# Receipt disputes

## Problem

A receipt that is not checkpointed within 30 s must yield evidence, and no honest provider may be blamed. Absence from a log
cannot be proven with a Merkle path, so the evidence has to be a ledger verdict on a dispute that nobody answered. The hard
parts were which clock counts, who can answer, and how an owner could make a receipt impossible to honor.

## Which clock starts the 30 s

| Option | Result |
|---|---|
| The receipt's time, by the provider's own clock | Rejected on paper. A clock that is 60 s slow makes every honored receipt look late. |
| The dispute's ledger time | Needs no clock, but a write that is saved after 35 s yields no evidence unless every receipt is disputed at once. |
| The journal position in the receipt, compared with anchors | Rejected on paper. A cheat gains time by posting stale positions. |
| **The receipt's time, by the provider's estimate of the ledger's clock, capped at the dispute's time** | Chosen. |

The estimate is one ledger query per 10 s, carried forward on the monotonic clock. A reading can only be late, so the shard keeps
the highest estimate and lets each reading lower it by at most 5 ms. Taking the latest reading would backdate receipts after a
pause, because the first answer that a resumed process reads is as old as the pause.

Ledger outages are stored as (end, length) rows, so the uptime between any two ledger times is one short scan.

## Who answers

At first only the accused answered. Then a restart of 10 s would turn any honored receipt of the last 24 hours into a verdict.
The dispute now goes to all three primaries, and the other two answer after 2 s.

A released provider has deleted the log, and its successors anchored their copy later than the deadline. Keeping the log for the
dispute window would delay the freeing of disk space by a day. So after a migration or a declared disk loss, inclusion alone
dismisses a dispute. The cost is that a late save followed by a migration yields no evidence.

## Invalid entries

A revocation is proven by a checkpoint of the receipt's round or a later one whose last entry is the policy. A policy is always
last in its round, so no proof of absence of later policies is needed, and an owner who restores the writer changes nothing.

For the quota, three designs needed a proof that no later delete entry exists, or a second primary's attestation. They became
unnecessary when checkpoints gained `live_byte_count`. The ledger keeps a bucket's former limits, because an owner could otherwise
raise the quota after the race and then dispute the loser.

## Equivocation across a restart

The simulator has disk rollbacks that no honest node can detect, after which an honest provider votes twice in one incarnation.
Slashing for every such pair would slash it. The two votes have different boot IDs, so that case earns only a suspension. A cheat can
forge boot IDs and get the same. That was accepted, because a double vote cannot fork a bucket, and conflicting co-signatures are
always slashed.

[false-blame.md](false-blame.md) later removed the suspension, and extended the exception to co-signatures.

## Suspending a leader whose receipts never lapse

Clients retry within 200 ms, so a withholding leader's receipts are honored by the other primaries and yield no verdict. Reports of
absence by providers would need a new message and could be provoked by a client's false takeover flag. The ledger already sees who
is missing from each round that it decides, so it counts that.

The first threshold was 20 rounds per 5 s. In a run with 60 providers on 20 machines at 40,000 writes/s and no injected fault, one
provider was suspended. The cause was not traced, but at 2,000 rounds/s per provider that threshold is 0.2% of its votes being late. It
is now also an eighth of the median provider's anchored checkpoints. The provider's own count would be more exact, but it can inflate that.

## A receipt whose proposer loses the round and restarts

The losing entries were queued only in memory. The bucket's pending state now keeps the ID of the lost proposal's staged entries
until each is saved or invalid. A round that is not lost writes nothing more; a lost one writes one more small record.

## Measurements

`bucketlog-bench scenario faulty-primary --behavior B`, release build, 6 providers and 5 ledger nodes on one shared 32-vCPU machine,
one run each. The load average of 50 to 170 came mostly from other jobs, so the latencies say little.

| `B` | Saved | Slowest write | Receipts without a retry | Lapsed | Slowest evidence | Suspended after | False evidence |
|---|---|---|---|---|---|---|---|
| `withhold`, with the first threshold | 300,000 | 20.1 s; the nodes got about 2 cores for 15 s | 8,600 | 409 | 40.1 s | 13.2 s | 0 |
| `slow` | 300,000 | 1.05 s | 8,932 | 0 | | 13.7 s | 0 |
| `equivocate` | 300,000 | 30.2 s, in a stall during the repair that also delayed the generator's sampler by up to 8 s; cause not traced | | | | Slashed and evicted | 0 |

The first tests paused two primaries and expected a receipt from the third within 4 s. In 9 of 20 runs the request never reached it: with
two of three providers stalled, the client's failover sees general overload and waits 4 s. The tests now leave the leader running.

## Lapsed receipts without evidence

In the last run on separate machines, 21 of 1,323 lapsed receipts got no evidence. The checker calls a receipt lapsed after 30 s of wall time, whereas the
ledger counts only its uptime, and that run cut the power of all ledger nodes. Four runs on one machine paused two of three providers under 300 writes/s:

| Pause | Ledger outage within it | Lapsed receipts | With evidence | `missing_evidence` |
|---|---|---|---|---|
| 30.5 s | None | 74 | 74 | 0 |
| 36 s | None | 170 | 170 | 0 |
| 36 s | 12 s | 167 | **0** | 0 |
| 52 s | 12 s | 169 | 169 | 0 |

The third row reproduces the observation, and is correct: those entries were anchored after about 24 s of uptime. The original run had no `missing_evidence`
either. Its records no longer exist, so the 21 themselves were not traced.

## Two suspicions that are no faults

Both verdicts are from reading.

**A proposal that a full outbox dropped counts as withheld.** An outbox drops messages once it holds 16 MiB. Proposals and forwarded entries count toward the
link's backlog, and above 512 KiB a proposer issues receipts only after a peer has voted, and so holds the entry. Otherwise a dropped proposal is marked as not in transit and
repeated. A penalty needs both peers to lack it for the whole deadline. That is a failure of both links, which no witness can tell from withholding. Letting
the proposer say what it transmitted would excuse every withholder.

**`is_known_empty` takes a pending migration's decision for a seal.** It uses `SavedRounds::get_min_size`, which has been
[corrected](bugs/pending-migration-hides-saved-round.md): a decision counts as a seal only if a copy returns an empty proposal with its digest.
