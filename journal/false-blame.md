# Not penalizing an honest provider

## Problem

Penalties assumed one Byzantine primary per bucket. But anyone can own a bucket and run two providers, and then choose a third as the
victim. Reading the code with that adversary in mind gave these ways to hurt it:

| | Attack | Cost to the victim |
|---|---|---|
| 1 | Co-sign a checkpoint, withhold its entries, and challenge. One primary suffices if the other is away. | Half of the minimum stake, eviction |
| 2 | Challenge on a fork, or on a checkpoint with a false byte count. | The same |
| 3 | Let it co-sign a round, withhold the second signature, and send a later checkpoint. It drops the round's entries. | The same |
| 4 | Serve a part of a catch-up that contains a delete entry. It releases a blob and cannot prove the deletion. | The same |
| 5 | Serve an entry as deleted, and finish the log on a fork without the delete entry. | The same |
| 6 | After its disk loss or rollback, withhold what it had signed for. | The same |
| 7 | The owner alone: delete a sampled blob while each answer is being built. | The same |
| 8 | Make it co-sign on two forks: by 3, by a crash, by a disk loss, or by migrating a fork back to it. | The whole stake |
| 9 | Sign a huge checkpoint and refuse every fetch. It declares the range lost, again and again. | 5% of the minimum stake each time |
| 10 | Do not vote, and dispute its receipts. | A fine and a suspension each |
| 11 | Ignore its audits, and pass its challenges. | 4.6 credits a day in deposits |

Attack 10 also happened without an attacker. In a full-size run at 6cac915, one withholding provider and one wiped disk had all 60
providers suspended within a minute, so no repair had a destination. The 57 honest ones got 7,690 verdicts with a penalty, of which about
5,500 were saves that an overloaded ledger had delayed.

## Challenges

The ledger cannot tell "they withheld it" from "it says that they withheld it". Only the accused's own signature breaks the tie.

| Option | Result |
|---|---|
| The signers must deliver the entries through the ledger. | Rejected on paper. It puts blobs on the ledger, and a provider that stores nothing then fetches each answer that way. |
| The accused disclaims, and is slashed if it blames too many operators. | Rejected on paper. Enough staked identities could slash anyone. |
| A signature is void once the other two have signed a later checkpoint. | Rejected on paper. In an active bucket that always holds. |
| Liable for the whole co-signed checkpoint. | Rejected on paper, for attack 3. A follower does not sync before it co-signs, so after a crash it cannot know which entries to keep. |
| **Liable for the rounds before the one that it signed, by vote or co-signature** | Chosen. That part of the log is durable and has a stored checkpoint. |

The exoneration answers against any co-signed checkpoint that is recent enough, with no proof that it agrees with the challenged one.
With one Byzantine primary that changes nothing, and with two it makes a proof of the fork unnecessary.

For attack 4, storing the consistency proof of the partial range would be exact, but needs a second form of inclusion proof. The target
checkpoint is stored anyway, and its dead bytes show that a deletion is under way. The price is that any later deletion exonerates a
provider that has dropped blobs. For attack 5 the bucket's pending state counts the entries that await their delete entry. A counter in the
store's index was considered, but a wrong count after an index rebuild would block the bucket for good.

A provider that never co-signs is liable only through its votes, which nobody stored.

| Option | Result |
|---|---|
| Journal each vote. | Rejected on paper: about 300 bytes per round. |
| Follow the suspect's votes after a failed audit. | Built. It **failed** the process test of schedule 13, whose writes end before the search begins. |
| **Keep a reservoir sample of 8,192 votes in memory.** | Chosen. It slashed the provider at 10%, 1% and 0.1% after 39, 39 and 60 s. |

## Equivocation

Take checkpoints C, signed by A and X, and a fork C′, signed by X and Y, on which A signs again. Either A crashed before its co-signature of C
was synced, and X and Y misled it; or A and X made C to deceive a client, and Y is honest. The signatures are the same.

A sync before each follower's co-signature would rule out the first case, at the cost of a fourth serial sync per write. It would not help:
a declared disk loss and a release from the bucket erase the same memory, and an adversary can claim either. So only conflicts within one epoch
and one start are slashed. **That gives up a deterrent.** Two colluding primaries that fork a bucket used to lose their stakes, and now keep them
if they vary their boot IDs.

## Lapsed receipts

| Option | Result |
|---|---|
| The issuer relays a stalled entry through the ledger. | Rejected on paper. It is the only exact test, but loads the ledger with blobs just when rounds stall. |
| The issuer claims that its peers did not vote. | Rejected on paper. It needs the issuer's answer in time, and under overload it blames everyone. |
| **Both peers must testify, and a majority of operators must have done so.** | Chosen. Silence, lag and overload then lead to no penalty. |

A threshold is acceptable here and not for a slash, because the penalty is 0.01 credits. In `scenario faulty-primary --behavior withhold`
the first of 406 verdicts was exempt, and the other 405 were fined.

## The simulation

The main simulator's checks assume one history, so collusion has its own, with one real shard. It found three attacks on the first version of
the fix:

| Seed | Attack | Fix |
|---|---|---|
| 43 | Activate another first checkpoint of the same round, and serve a part of its deletions. | The exoneration's second checkpoint need not have a later round. |
| 723 | Have a seal stored while a copied deletion is unproven. | No seal is stored then. |
| 3928 | Activate a first checkpoint that the primary refuses, and collect a vote. | It signs only on a log that ends at a checkpoint of the active epoch. |

Then 50,000 seeds passed, with 1.3 million answers, 1.7 million exonerations by samples and 0.4 million by a later deletion. Removing a check
fails a seed: the count of unproven deletions (1), the byte count (2), the abandoned co-signature (6), deletions in a partial range (221),
decreasing dead bytes (420) and the seal (658). Ignoring checkpoints after a seal was not mutated.

## Detection

One run at 0.1% took 351 s to its first challenge, where 54 s is the predicted mean. That has a probability of 0.1%. The auditors' counters showed the
expected 8 samples/s each. In 36 smaller runs the estimated mean was 71 s, 1.9 standard errors above the prediction, which leaves out the search for a
vote. No bias was found, and a small one is not excluded.

## Under faults

On 8 providers at 1,000 writes/s, two withheld everything for 54 s, a third lost its disk and a fourth had its clock an hour slow. Receipts lapsed, as they
must with two faulty primaries, and led to 1,108 verdicts. None had a penalty. The two that withheld were only deprioritized, because clients retried and
left the witnesses with unfinished rounds. A repeat of the full-size run at bc9da23 had 366,000 verdicts and no penalty against an honest provider. Its
withholding provider was not fined either, since the ledger was overloaded.

The figures in `docs/` are from 02eae42. At ec7fc8c, `withhold`, `slow`, `equivocate`, and `outsource` and `skip-cosigning` at 1% were repeated on a shared
32-vCPU VM at a load average of 80 to 130, reading back 5,000 buckets. All had no violation and the same outcomes. Evidence took up to 41.4 s, and the two
slashes 47 and 49 s. The slowest write with `slow` took 11.9 s while two other scenarios ran beside it, and 1.8 s in a further run without them.
