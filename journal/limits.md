# Where the guarantees fall short of the requirements

At `d96856e`, the documents promised less than the requirements in 17 places. For each, this page gives what has been fixed since, and
classifies the remainder:

- **Inherent:** the argument shows that no fix exists under its stated assumptions.
- **Not built:** a fix is possible. Unless an attempt is linked, it is a sketch that nobody has tried.

A model wrote the arguments from the documents, the bug reports and parts of the code. None is machine-checked. No place is closed entirely.

## 1. One history, "ever"

- **Fixed:** nothing for two colluders.
- **Inherent:** two of three signatures make a checkpoint, so two colluders can sign two conflicting ones without sending anyone else a message.
- **Not built:** naming a culprit. Any two majorities share a signer, so with plain signatures a fork always names one.
  [Locked co-signatures](locked-cosignatures.md) gave that up to save a round trip.

## 2. Conflicting signatures that cost nothing

- **Fixed:** [an evicted provider](bugs/evicted-provider-equivocates-free.md) no longer equivocates for free.
- **Inherent:** after a disk loss, two colluders can lead an honest provider to sign a fork, and a guilty one can claim the same
  ([false blame](false-blame.md#equivocation)). A slash would hit both, unless every signature is first recorded outside the three primaries.
- **Not built:** a slash across ordinary restarts and epochs, which needs a sync before each co-signature and a checkpoint that outlasts a release.
  An adversary would then have to declare a disk loss. For locked co-signatures, see 1.

## 3. Saved writes survive "any migration"

- **Fixed:** the release waits for [a new primary's recovery](bugs/release-after-new-primary-disk-loss.md), needs its proof
  [in a grace period too](bugs/release-without-proof-in-grace.md), and takes [up to 64 samples](bugs/audit-passes-after-deletions.md) in a mostly deleted bucket.
- **Inherent:** destinations can pass any check and discard the data after the release. Whoever may choose them can choose colluders (see 16).
- **Not built:** a check of every byte before the release, or the owner's consent to it. Four samples miss a loss of 10% two times in three, so a migration by the owner
  [takes 64](conclusive-audits.md#release-challenges).

## 4. Conditions for evidence of a lapsed receipt

- **Fixed:** a writer [without credits](bugs/known-no-credits-no-evidence.md) needs no deposit. [The ledger's clock](bugs/clock-correction-drops-receipt.md), not the device's,
  decides whether a stored receipt is too old. Providers [no longer post-date](bugs/slewed-clock-post-dates-receipts.md) receipts, and
  [an import](bugs/import-hides-lapsed-receipts.md) hides none.
- **Inherent:** signatures cannot show that no checkpoint exists. That takes a trusted witness of the deadline and time for the accused to answer, so the
  verdict needs the ledger and follows the 30 s. During an outage an honest provider cannot anchor either.
- **Not built:** a window longer than 24 hours, which costs retained proofs; disputes of receipts that are over 12 hours old on arrival, by the device's clock; and watching more
  than 131,072 receipts from disk. The clock bug's report also names one late save that stays undetected.

## 5. Receipts that end without evidence

- **Fixed:** [an outdated quota](bugs/raised-quota-dismisses-dispute.md) no longer dismisses a dispute.
- **Inherent:** while one primary issues a receipt before the round is decided, another can order a revocation or the last of the quota first.
  A verdict against the issuer would let any owner frame it.
- **Not built:** a file that proves the cancellation without blame, or receipts that a majority has reserved.
- **Probably no fault:** the [21 of 1,323 lapsed receipts](receipt-disputes.md#lapsed-receipts-without-evidence) that got no evidence.

## 6. Blame for a lapsed receipt

- **Fixed:** `verify` [no longer claims a lapse](bugs/known-verdict-on-honored-receipt.md) for `lost_proof`. [Saturated links](bugs/known-overload-lapses-receipts.md) and
  [late revocations](bugs/late-revocation-yields-verdict.md) no longer yield verdicts against honest providers.
- **Inherent:** an issuer that withholds an entry and peers that ignore it give a third party the same transcript, as long as entries bypass the ledger.
- **Not built:** relaying a stalled entry through the ledger, which is an exact test and was [rejected on paper](false-blame.md#lapsed-receipts) for its load.
  Copying anchor proofs with the log would make `lost_proof` rarer.

## 7. Failed challenges without evidence

- **Fixed:** an overdue challenge [outlasts its epoch](bugs/new-epoch-voids-overdue-challenge.md). A bucket can be challenged
  [until it is closed](bugs/outage-ends-audits-in-grace-period.md), after which nobody owes its data.
- **Not built:** continuing a challenge whose epoch ends before its deadline; a verdict without a penalty for each of a joining primary's first 19
  failures; and an evidence file for an `undelivered` report. Each is a change to the ledger's rules.

## 8. Passing an audit without the data

- **Fixed:** a client's audit is inconclusive [during a recovery](bugs/audit-passes-during-recovery.md), or if [an honest peer has supplied](bugs/audit-misses-unrecorded-fetches.md)
  an old entry. [A restart](bugs/restart-opens-fetch-gate.md) no longer permits fetches. Audits cover [mostly deleted](bugs/audit-passes-after-deletions.md) and
  [collapsed](bugs/full-audit-challenges-wrong-bytes.md) logs.
- **Inherent:** with identical copies, an answer does not show whose disk supplied it. A refused read looks like a lost message.
- **Not built:** a distinct, slowly computed encoding for each copy, which would change storage, repair and migration. Peer audits and single ledger challenges
  still pass with bytes from honest peers during a lag, a recovery or an outage; they could use the fetch counters too.

## 9. Avoiding the slash

- **Fixed:** a new epoch no longer voids an overdue challenge (see 7). The [seven documented ways](../docs/reference/accountability.md#what-evidence-cannot-prove) remain, and the fix for
  [bad blocks](bugs/known-bit-rot-evicts-provider.md) adds an allowance of 64 KiB a month.
- **Inherent:** a claimed crash, disk loss or withheld entry looks like a real one. A rule that never slashes an honest provider for those spares the
  adversary too. Likewise, two operators can cause any verdicts in their own buckets, so those cannot justify avoidance.
- **Not built:** charging for lost data regardless of fault, and an [exact proof](false-blame.md#challenges) in place of the exoneration by any later deletion.

## 10. Leaving "with no gaps"

- **Fixed:** an export without a quorum [fails](bugs/known-stale-export-exits-0.md). A salvage includes [the last round](bugs/known-salvage-drops-last-round.md),
  [the first](bugs/salvage-drops-first-round.md), and entries [after a damaged update](bugs/damaged-update-truncates-salvage.md). Neither
  [a repair](bugs/known-repair-advances-deletion.md) nor [an import](bugs/import-drops-prepaid-term.md) brings a deletion forward.
- **Inherent:** a write is saved on two disks. If both are lost, the third may never have received it.
- **By choice:** an unpaid bucket can be deleted after `grace_period_ms`. A network can set a longer one, at its providers' expense.

## 11. Leaving without two old primaries

- **Fixed:** an import keeps [later writes](bugs/known-import-strands-writes.md), and [the term and the manager](bugs/import-drops-prepaid-term.md). A manager
  [cannot use up](bugs/manager-exhausts-owner-migrations.md) the owner's migrations.
- **Inherent:** two unreachable primaries may have saved further entries, including a revocation. Continuing the same history from the third could
  fork it, and copying its grants could restore a revoked key.
- **Not built:** a proof file that links an imported log to the old root, and a migration that the old majority authorizes without the ledger.

## 12. Checkpoints "posted to the ledger"

- **Fixed:** a stranger [cannot use up](bugs/stranger-posts-checkpoints.md) the owner's allowance for posting one.
- **Not built:** posting every checkpoint, or keeping anchors for good. The first makes the ledger's load follow the write rate. The second takes about
  330 GB a year on each node, from the computed 6.3 GB a week. Issued proof files stay valid after pruning.

## 13. Proving what a provider acknowledged

- **Fixed:** proofs of [deleted entries before a run](bugs/packed-entry-unprovable-after-collapse.md), and of [earlier epochs without the ledger](bugs/prove-old-epoch-no-ledger.md).
- **Inherent:** a provider that ignores a request has signed nothing, and looks like one that never got it.
- **Not built:** a receipt for every saved write, whose checkpoint already proves more. The [fix for slow links](bugs/known-overload-lapses-receipts.md) adds a case without one.
  New proofs of collapsed entries would need their hashes for good, so disk use would grow with every deletion.

## 14. Reads reflect what the reader saw saved

- **Fixed:** `attach_bucket` [reports no false fork](bugs/attached-retry-reports-fork.md) inside a collapsed run. Its reads still fail there; those of `resume_bucket` work.
- **Inherent:** no reader can force colluders to return bytes. A root without its peaks cannot be checked against a run whose hashes are gone.
- **Not built:** detecting a deletion that two colluders forged. Readers would have to verify the deleter's signature and permission, and providers keep both after a collapse.

## 15. Stalls

- **Fixed:** stalls when [two primaries lose the ledger](bugs/two-primaries-without-ledger-stall.md), when [a decided round meets an outage](bugs/ledger-decided-round-stalls-in-outage.md),
  and on [slow links](bugs/large-round-livelocks-slow-links.md).
- **Inherent:** two primaries cannot decide alone, because a Byzantine one could then decide differently with each of its peers. After
  [an equivocation and a disk loss](bugs/known-equivocator-and-disk-loss-halt.md), the decided entries may exist nowhere, and any other outcome may fork.
- **Not built:** ending [a round with two proposals](bugs/known-two-proposals-wait-for-ledger.md) without the ledger, which needs new voting rules. For a sealed bucket, see 11.

## 16. "Every promise can be checked"

- **Fixed:** `verify` [no longer calls any signer a provider](bugs/verify-calls-any-key-a-provider.md).
- **Inherent:** no message shows that a party has kept no copy, or that two keys have different controllers.
- **Not built:** a majority's signatures on a verdict; offline proofs of balances, offers and agreements; proofs of space for capacity; and latency bounds
  for a region, which would locate only the responder.

## 17. A migration of 300 GB

- **Fixed:** copies end on [slow](bugs/copy-never-ends-on-slow-link.md) and [shared](bugs/copy-congestion-collapse.md) links.
  A large copy [may take over a day](bugs/copy-aborted-after-a-day.md).
- **Unknown:** the behavior at that size. The largest run copied 11.2 GB at 130 MB/s.
