# Former primaries deleted their copies although the new ones lacked entries

**Found by** an independent model-run test.

**Symptom.** Three destinations dropped five small entries beside a 16 MiB file. They passed their release challenges, and no provider served entry 0 afterwards.

**Cause.** The challenge drew only byte positions, which almost never hit a small entry.

**Fix.** Under version 5 of the rules, the answer also proves a random byte of as many random entries, or their deletion. The ledger asks for
that with the highest bit of the nonce, which counts only in its own cases. A new field was the alternative, but the request is a part of signed records and of evidence files.

**Cost.** A release challenge reads up to twice as many entries. Providers must be upgraded before the ledger, because those of 0.4 send no such samples.
It is still a sample: a destination that drops the fraction `f` of the entries passes with probability `(1 - f)^64`, or `(1 - f)^4` in a repair, which leaves two proven copies.

**Test.** `release_challenge_needs_each_sampled_entry_however_small_it_is`, and the simulated defenses in `collapsed_copy.rs`. The script of the report shows it on processes.
