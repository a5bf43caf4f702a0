# Moving a live bucket

## Problem

A bucket must change primaries while it takes writes, with the owner offline, one cheating primary, and any crash in
between. The write pause must not grow with the bucket. All timings below come from a shared 32-core VM whose load
average was between 45 and 195, so they are upper bounds.

## Choices

**The seal is the empty proposal.** The first draft had an `is_seal` flag beside the entry count, and a rule that they
agree. Without the flag no proposal can pass for both kinds of round, and the receipt format did not change.

**Every activated epoch gets an ordinary bucket record**, followed by the activation. It costs about 165 bytes more than
the activation alone, and no verifier of proofs, receipts or evidence had to learn a second kind of record.

**An activation counts as the ledger's decision of the first round.** On paper, a fresh read of two new primaries could
otherwise be stale: one is the cheat, and the other returns to the bucket but has not yet read its feed, so it missed a
whole epoch in which all rounds were decided directly.

**The ledger drives repair.** The alternative was that surviving primaries scan their own buckets and request repairs,
which needs the same rules in two places. The ledger's feed index could have served as the list of a provider's buckets,
but it also holds every decision, and a dead provider causes thousands of those a second. A second index lists only
epochs, with one row per provider and command.

**The replacement with the fewest copies in progress wins.** A destination that stalls then receives few buckets,
without any measure of progress on the ledger.

**The copy reads ahead in stripes.** A response ends at 2 MiB, so the start of the next one is unknown until it arrives.
The window guesses a stripe's length from the mean blob size, and fetches the gap after a short response. The sequential
copy was not measured on real processes, so the window's gain by itself is unknown.

## What failed

| Found by | Failure | Fix |
|---|---|---|
| Review | A primary voted for any seal once a migration was open. One old primary could seal at once, so a large copy missed the 3 s timeout, every time. | A seal gets a vote only after every destination has reported. |
| Review of that fix | A cheating destination could report to one primary alone, which then proposed a losing seal in every round. | A primary proposes the seal only after a second one has heard from all destinations too. |
| 10 GB on separate machines | The copy never became ready. With 64 KiB blobs at 200 writes/s, no response reached its own checkpoint, so the log chased a moving target and stored none. A lagging primary was stuck in the same way for minutes. | The log stores an earlier target when it passes it, and is ready if that target is under 400 ms old. |
| The simulator's test of that fix | The window stayed at one fetch, because the source returned fewer entries than the stripe that the mean predicted. | Requests fit the length that each source last returned. |
| Random faults on real processes | In 3 of 3 runs, 110 to 174 of 300 buckets never released their old primaries. A provider that had lost its disk counted the buckets that it had left as unrecovered, so its storage challenges never started. The simulator's stand-in used another test for the end of a recovery, and missed it. | Only an active role has an incarnation to recover. The same 3 seeds then had no violation. |
| 3 of 4,000 simulator seeds | A confirmation that waited for its sync was sent after the provider had left the bucket and deleted it. | Leaving a bucket drops its unsent steps. |
| 2.9 million buckets on separate machines | 150 migrations/s overloaded ledger nodes of 2 cores. Challenges expired, providers were evicted, and each eviction started repairs at up to 3,200 a second, with a limit on open ones per provider only. | One new primary submits each activation where three did, retries back off, and repair has one limit of 400 a second and 1,024 open. The run was not repeated with each change by itself. |

## The model

Two migrations among five providers did not finish in 40 s. With four providers, two migrations and a cheat have up to
6.4 million states, and take 22 s on 4 threads.

Later work is in [copy-path.md](copy-path.md) and [repair-timeouts.md](repair-timeouts.md).

## Open

The second full run of `scenario repair` collapsed when the machine ran out of CPU: 250,000 writes timed out, and four
honest providers were suspended. The load generator itself stalled for up to 40 s, so the run does not show whether the
repair sustained the overload. Repair slows down only when 1,024 are open, and does not yield to write latency.

After the provider began to [merge feed batches](promise-check.md), the same scenario repaired 50,003 buckets in 137 s with
a p99 of 213 ms, against 172 s and 3.9 s in the first run. It ran at a higher scheduling priority than the machine's other
jobs, so it does not show that repair survives a shortage of CPU.

A destination used to decline a bucket after 5 s without *capacity*, which includes an index that is behind. A fast copy
of 5 million entries caused exactly that, and was aborted with "no space" on a disk with 60 GB free. Only a lack of disk
space declines now.
