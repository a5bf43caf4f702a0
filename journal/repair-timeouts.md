# Repairs that stall

## Problem

Repairs were unfinished when the full-size fault runs ended, and one read-back counted 198 buckets whose migration had been
open for over 90 s ([promise-check.md](promise-check.md), finding 7). That run's details were lost, so the causes below were
found by reading, and each was then reproduced by a test. Whether they explain all 198 is not known.

| Cause | Effect | Test |
|---|---|---|
| A bucket with a second faulty primary cannot be sealed. Its repair stayed open for 24 hours, and held one of the network's 1,024 slots. | Two of 60 providers share 1/590 of all buckets: 1,040 of 615,000, and 5,100 of 3 million. One such pair stopped **all** repair. | `buckets_that_cannot_be_sealed_do_not_block_the_repair_of_others` |
| The destination of such a repair asked its sources for the tail every 100 ms. | By calculation, 20,000 fetches a second with all slots taken | `repair_that_cannot_be_sealed_polls_rarely_*` |
| A destination that posts heartbeats and copies nothing was never replaced. | Two copies for 24 hours | `repair_replaces_a_destination_that_posts_heartbeats_and_never_copies` |
| A destination that reported a complete copy and never confirmed it counted as joining for good, and a joining primary cannot be challenged. | It was paid for a bucket that it need not store, and the old primaries were never released. | `repair_replaces_a_destination_that_never_confirms_its_copy` |
| A term that expired before the release challenge started cancelled the challenge. | The old primaries were never released, so the bucket could not be closed. | `former_primaries_of_an_unpaid_bucket_wait_for_proof_or_closure` |

The suspects that came first were not causes. A source that drops blobs or serves wrong ones is replaced by another within
the attempt, and an evicted destination is noticed at the ledger's next check.

## Options

None of the rejected options was built.

| Option | Result |
|---|---|
| A fixed timeout | Any value that frees slots in time aborts every large bucket. |
| A timeout from the paid quota | A quota says little about the size. Test networks start with 100 GiB. |
| Doubling alone | A 300 GB bucket would be copied in part about seven times. |
| Progress reports by the destination | An adversary reports progress for ever. |
| Reports by the old primaries that a destination is late | They need a timer for each open migration, and the evicted one can lie. |
| A pause between attempts, and no exemption from the limit | A bucket would wait for up to that pause after its second primary returns. |
| **30 s plus the size at 250 KB/s, doubled after each timeout** | Chosen. A destination proves the size with a co-signed checkpoint, so an adversary gains no more than an honest copy would take. Small copies never send the proof. |

A repair that has timed out once no longer counts against the 1,024. It stays open, and is sealed as soon as a second primary
cooperates. At most 1,024 repairs become exempt in 30 s, and a destination still copies 128 buckets per shard at a time.

A primary that does not confirm is replaced without a penalty. A challenge would also end the wait, but two colluding new
primaries can withhold the tail from the third.

A complete copy now doubles its pause up to 3.2 s while the log does not grow.

## On real processes

`bucketlog-bench run --providers 8 --buckets 20000 --rate 500 --duration 150s --repair-delay 10s`, with provider 1 withholding from
1 s and provider 0 killed at 15 s. They share about 2,140 buckets. The run had no violation.

| Time | 20 s | 40 s | 50 s | 70 s | 80 s | 100 s | 130 s |
|---|--:|--:|--:|--:|--:|--:|--:|
| Buckets on provider 0 | 7,432 | 5,481 | 5,481 | 3,605 | 3,605 | 2,237 | 2,136 |

Each plateau is a moment at which stalled repairs held every slot. Without the timeout, the first would have lasted. With 29% of the
buckets stalled, repair still ran at an eighth of its usual rate; among 60 providers that share is 3.4%.

## A destination that restarts

Any migration was aborted if a destination was offline at a check, which takes 5 s without a heartbeat. So one reboot could discard a
copy of 300 GB, and an owner who was offline would not start another. It showed as a process test that failed on an overloaded
machine. An owner's migration now waits 30 s plus a quarter of its age, and at most the repair delay. Waiting the whole repair delay
was not built: it would keep a user who picked a dead provider waiting for 5 minutes.
