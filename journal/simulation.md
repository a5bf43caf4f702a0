# Checking the protocol by simulation and by a model

## Problem

The protocol had been reviewed on paper only, and a fork needs a cheat, a crash and a partition within the same few
milliseconds. Real processes reach such schedules too rarely, and cannot replay them.

## Choices

**The cheat is a real shard plus a forger.** A shard alone follows the rules, and a forger alone never gets far into a
round. The forger reads all traffic, delivered or not, and signs anything. Each seed enables a random subset of faults and
attacks, because some hide others: a cheat that withholds everything never gets to lie.

**Real signatures, one shared cache.** Fake signatures would need a switch in the product, and would not test forged paths.
A verification costs about four times a signature, so all nodes share one `CachingVerifier` and a signer inserts its own
batch. 100,000 seeds then took 126 s with 10 threads. The cost without the cache was not measured.

**The checker reads the synced disk when a signature first leaves a provider.** A missing fsync is then caught at once, not
only when a crash and a rival happen to follow.

**"Never blocked" is checked as freedom from deadlock.** Searching for a path to the end from every state multiplies the
cost. Protocol steps cannot repeat, and their results are explored anyway, so one enabled step in every state is enough.

**Keeping the model small.** One round with a cheat had 163,810 states, and two rounds or a disk loss did not finish in
20 s. Three reductions together gave 20,520: dropping yields that the ledger can no longer accept, ordering the cheat's two
interchangeable values, and storing only the relayed votes that an honest peer can use. They were not measured separately.
Two rounds with a cheat and a disk loss still need a limit of two competing values (66,567,816 states).

## What it found

No run and no model state had a fork, a lost write or a stale read. All findings concern progress. A seed number refers to
the source of that time.

| Found by | Defect | Fix |
|---|---|---|
| Seed 1866 | Two honest primaries lost their disks in one round. Each held a report of a vote that no longer existed, so neither could yield, and the bucket was blocked for good with all three up. | A report carries only the first vote of the sender's current incarnation. See [disk-loss-recovery.md](disk-loss-recovery.md). |
| Seed 1801 | A recovered primary abstained on a peer's report, and that peer then failed for good. | None is possible; the fault model was too strong. See [disk-loss-recovery.md](disk-loss-recovery.md). |
| Seed 69240 | A write was still unsaved after 30 s. Two honest primaries with overdue entries refused each other until a retry, and the cheat won rounds meanwhile. | Precedence that rotates with the round; see below. |
| Seed 69240 | One vote from a lagging peer, in a round that the cheat had already had decided, counted as latency and stretched the whole shard's retry interval from 0.4 s to 1.27 s. | Votes in decided or contested rounds are not sampled. The first fix blamed only contested rounds. |
| Seed 64644 | A cheat kept an honest primary one round behind, and it refused all writes and forwarded entries meanwhile. | It queues entries while at most 8 rounds behind. |
| Seed 19171 | After an equivocation the losing follower got the decided entries only with the winner's retry, so each round took 400 ms. | It sends `Request`. The scripted round now ends within 40 ms of the submission. |
| Reading those traces | An overdue entry was forwarded once. If that message was lost, the other honest primary followed a censor forever. | The oldest entry is forwarded again every 1.2 s. |
| Reading the code | Unverified offers for later rounds counted against no memory limit. | They have a byte limit per shard. |

### Censorship

- *Refuse proposals that omit the oldest overdue entry, until the first retry.* This was the first design. The refusal had
  to be short, because two honest primaries may refuse each other, and the cheat only had to wait for its end.
- *Refuse proposals that omit any overdue entry.* Rejected by argument: honest primaries then refuse each other more often.
- *Let the round number decide who insists.* Chosen. Two honest primaries never both insist, so the refusal can last 4 s,
  which is longer than a cheat can delay the other's catch-up. It needs no look at the entries.

## Wrong guesses

- The `gap` check failed on 8 of 12,000 seeds because the checker saw only signatures in packets. A primary whose links are
  down can store a checkpoint whose own signature it has never sent. The checker now sees stored checkpoints too.
- Seed 132073 failed for lack of progress after all three primaries had lost their disks within one round. The protocol
  stops there on purpose, since that round may have been saved. Such runs now check safety only.
- Seed 189782 had one primary recovering and another down for good. The fault injector had counted the first as recovered
  while it was waiting for the ledger to register one more incarnation. It now counts it as faulty.
- The first mutation run caught 35 of 38. The cheat always proposed for the round *after* the latest co-signature, so it never
  contested a round that one primary had just decided, and several scripted tests passed without testing their rule. 100,000
  passing seeds had not shown that. Another test let one recovering primary finish before the other had its report.
- In the second run the censorship test passed without the repeated forward, because the entry got through by chance after
  14 s of the 15 s allowed. It now allows 6 s.
- The third uncaught mutation accepts a proposer's co-signature of an earlier incarnation. The model finds no fork without
  that rule: such a co-signature implies that the follower had voted before it reported. The rule stays, for a process of the
  old incarnation that is still running, and has a direct test.
- Random seeds do not replace the other two methods. In that run the 400 seeds of the test suite missed `follower_yields`,
  which the model caught, and most recovery rules, which scripted tests caught.

## Review of the checks that changed after a failure

A second model, which wrote none of the simulator, compared each change with the fault model of the starting design: a
primary that lost disk state is its bucket's one fault until it recovers, and progress needs three responsive primaries, or
two and the ledger.

| Change | Verdict |
|---|---|
| `gap` also sees stored checkpoints | As strict. It adds observations and removes no assertion. A stored checkpoint is checked like a sent one, including the durability of the holder's own signature. |
| Seed 189782 (0e64656): a late detection starts the recovery again | As strict. That provider had not recovered, so taking another one down was a second fault. |
| Seed 1801: a primary stays faulty during the round that was open at its recovery | **Too weak, and tightened.** An exemption is needed, but this one covered every recovered primary with pending state in that round, including those that voted normally. It was also per provider, so one bucket excused the others. |
| Seed 132073 (77ff29a): safety only with three faulty primaries | Right in principle, but it inherited the same definition. |

A primary now counts as faulty in one bucket, and only while it lacks that bucket's decided rounds or abstains because a
peer reported a vote. The first version of this forgot the decided rounds while the provider was still recovering another
bucket, and about 1 seed in 10,000 failed: a cheat and the lost disk had held the only copies of a decided round, which is two faults.
Seeds 0 to 199,999 pass with the final definition.

That abstention cannot be removed. H proposed V and lost its disk; P reports a vote for V and fails for good; Q reports
none. If Q lies, it and H co-signed V, and a client saw it saved. H could trust Q, since H is itself the bucket's one fault, but
the design also requires safety with a cheat *during* a recovery, and waiting costs only time. Likewise an abstaining primary
may lack entries that were saved, so three such primaries are three disk losses at once, not one after another.

## All mutations at `ab564df2`

Of 118, 115 were caught. `timeouts_ignore_the_load` did not compile. `read_uses_an_outdated_run` survived, because its seed no longer reached the rule.
`lost_seal_replaces_lost_proposal` survived behind a later check, and the test for it found [a bug](bugs/deferred-entry-is-dropped.md). Each of the three was
repaired, applied by hand and caught. The full run was not repeated.

## All mutations, on a commit near `553ed438`

Of 152, 148 were caught. `skipped_duplicate_check_at_admission` no longer compiled. It was repaired, but not run again. `forwarded_entry_has_no_reserve` and `incarnation_record_not_durable` survived, and each got a scripted test that fails
with it. `read_uses_an_outdated_run` survived again, because its seed no longer reached the rule. A direct test in `bucketlog-proof`, which fails with that edit, replaces the mutation.

At `e97b09be`, 70,000 seeds from 2,000,000,100,000 passed, and 30,000 with migrations from 2,000,000,300,000.

## All fuzz targets, on the same commit

Each of the 20 ran for three minutes, and 17 found nothing. `formats` found that a delegation's operators decoded in any order. `ledger` found an overflow of ledger time after a timestamp near 2^64, which only a ledger node's clock
can supply. `journal` had failed at its start since the store renamed its compacted files, and nobody saw that, because CI only compiles the targets. After the fixes, those three ran for three more minutes without a finding.
