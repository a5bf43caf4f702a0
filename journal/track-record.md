# Making a cheat lose its customers

## Problem

[Protecting honest providers](false-blame.md) created exemptions, and a cheat can claim each of them. One that never co-signs, or reports
dropped blobs as undelivered, kept its stake. The public record counted only verdicts with a penalty, so it showed nothing.

The ledger cannot tell such a cheat from the victim of two colluding primaries within one bucket. It can across buckets.

## When a provider is avoided

| Rule | Result |
|---|---|
| Three distinct operators among the challengers | Rejected on paper. A manager's challenge has no operator, and keys are free. |
| Three distinct operators among the other primaries | Rejected on paper. One Byzantine primary can cause an `uncommitted` verdict while the other is away, so a single operator could involve all the others. |
| A verdict rate far above the median provider's | Rejected on paper. Two colluders choose their victim's rate. |
| **No two operators cover all verdicts** | Chosen. Each verdict is an edge between the operators of the bucket's other two primaries, and the provider is avoided when that graph has no vertex cover of size 2. |

The chosen rule is exactly "two colluders cannot have caused this". It needs at least four other operators, so a network of four never
avoids anyone for its verdicts. There the counts are still shown, and `rebalance --exclude` acts on them. One party that stakes as several
operators can smear a provider; the ledger cannot see that.

Some causes had to be limited, because an honest provider collects them in bulk. Overload gave 366,000 lapsed receipts in one run, so only
corroborated ones count. Anyone can open many challenges during one outage or disk loss, so those count as downtime and once per loss.

## Removing the fine and the suspension

A withheld entry cost 0.01 credits and a suspension, after testimony by a majority of all operators. In the full-size runs the withholding
provider was never fined, so version 2 of the rules drops all three. They remain only to replay version 1. Two first attempts failed tests:

- Without the suspension, a withholding provider kept leading. A corroborated verdict now deprioritizes it, which costs it no income.
- Without the exemption `few_witnesses`, the evidence file of two colluders' testimony named an honest provider as the culprit. The verdict keeps it.

## Restarts during a challenge

A provider in a crash loop was slashed with its data intact, because it was online at the deadline and had never had time to answer.

| Option | Result |
|---|---|
| A restart ends the challenge. | Rejected on paper. A cheat restarts. |
| A restart renews the deadline. | The same: the challenge never ends. |
| **It renews the deadline for up to 5 minutes, and then the verdict is `interrupted`.** | Chosen. That moves the bucket and counts in the record, and slashes nothing. |

## A late save without an anchor

A dispute was dismissed if the entry was in the log and a primary had lost its disk or been released, since the anchor that shows the time
was then gone. So a migration erased the evidence of a late save. Providers now keep anchor proofs through the dispute window, and only a timely
anchor dismisses. After a disk loss the verdict has the exemption `lost_proof`, and counts against nobody.

## Holes that the complete cheat and a review found

| Hole | Fix | Rejected |
|---|---|---|
| A provider fills its own queue and answers each challenge at its deadline, which delays all others by 22 days. | Each peer has one slot beside the queue. | A queue for peers, which one colluder fills. A slot for each owner, since keys are free. |
| Two colluders withhold entries, and the owner moves the bucket to honest peers, whose pair the fault then counted for. | Faults count only once the provider has confirmed its copy, and signatures only after the epoch's first checkpoint. | Treating it as joining, which lets a cheat escape a challenge through a migration. |
| A busy provider always has some lagging bucket, so its recovery never ended and no challenge started. | It ends when no bucket is recovering. | |
| For the same reason it was always in a declared lag, which excused its failed audits. | A lag excuses no entry that it has co-signed. | Declaring a lag only after a refusal. A provider whose fetches time out for 70 s would then report `undelivered`. |

## Runs

Each row is one run of `scenario faulty-primary --behavior evasive`, which drops 1% of the blobs, with a development build on a shared
machine at a load average of 50 to 140. The cheat kept its stake, and no other provider was blamed, avoided or replaced.

| Buckets | Avoided after | Valid evidence files | Moved by the manager; repairs moved the rest | Violations |
|---|---|---|---|---|
| 5,000 | 148 s | 4 | 4,992 in 34 s | None |
| 50,000 | 109 s | 6 | 49,981 in 283 s | **27 lapsed receipts** |

In the second run the nodes got under 3 cores, and up to 28,000 writes were in flight. All 300,000 were saved, those 27 after 30 to 38 s.
It was not repeated on an idle machine.

With every exemption, a release build and an idle 8-vCPU VM, two runs of 50,000 buckets had no lapsed receipt and no violation:

| Commit | Avoided after | Valid evidence files | Moved by the manager |
|---|---|---|---|
| 5dfe43a | 101 s | 28 | 49,893 in 198 s |
| b54fafe | 82 s | 33 | 49,870 in 194 s |

While a recovery is open the peers supply every blob, and nothing distinguishes a cheat from a provider that really recovers. So on a real network it is found
an hour later, or after its allowance of 2 to 20 days. The scenario shortens both to 60 s. It leaves out the exemptions that a provider cannot bring about, a ledger outage
and an offline peer, and cheating only beside two chosen operators, which by design is not avoided.
