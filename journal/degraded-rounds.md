# Rounds without a failed primary: a decision each, or a standing exclusion

## Problem

With one primary down, the ledger decides every round of its buckets: 2,100 decisions/s for one provider of 60 at 40,000
writes/s, and 10,000 for six. One record that excludes the provider would let the other two decide by themselves.

## The exclusion, in commit c52dada

When the ledger marks a provider offline, after 5 s, it also raises its incarnation, which voids its votes. The other two then
decide a round with each other's vote and co-signature. One of them is honest and sees every round, and no other pair can reach
the ledger. Keeping that safe took three more rules:

- A follower that voted *before* the exclusion may still yield on the excluded primary's old vote, so its round still goes to the
  ledger.
- The ledger no longer knows these rounds. A returning provider and a cheat could have an old round decided again, so it must
  recover **every** bucket from both peers, as after a disk loss.
- A fresh read must first learn who is excluded, and then ask the others. That adds a round trip.

The argument was made on paper. The simulator and the model were not adapted.

## Measurements

12 providers, 100,000 buckets and 4,000 writes/s on one 8-core virtual machine, with one provider killed from 3 s to 20 s. Three
runs of each, on different machines, of that commit and its parent. None had a violation.

| | A decision per round | Exclusion |
|---|--:|--:|
| Affected buckets, p50 | 46, 48, 49 ms | 23, 24, 37 ms |
| p99 | 169, 178, 176 ms | 248, 265, 349 ms |
| Slowest | 432, 410, 435 ms | 421, 531, 556 ms |
| Decisions/s, from 5 s after the kill | 1,000 | 0 |
| Time after the restart until decisions end | 4 s | 7 to 10 s |
| Ledger CPU per write | 268 to 271 µs | 133 to 171 µs |

## Choice

Decisions per round stay. The exclusion halves the median and frees the ledger during a long outage, but:

- It does nothing for the first 5 s, which is where a failure's slowest writes are.
- A return costs time in proportion to all of the provider's buckets, not to what it missed. That raised p99 with 25,000 buckets,
  and a full-size provider has 150,000.
- **It weakens progress.** If a second primary fails before the first has recovered the bucket, the bucket stops, although two
  primaries and the ledger are up. The returning one cannot tell whether the third is hiding rounds. No variant that avoids
  this was found.

The ledger's budget of about 20,000 decisions/s covers ten failed providers at full load, and repair removes a provider that
stays away.
