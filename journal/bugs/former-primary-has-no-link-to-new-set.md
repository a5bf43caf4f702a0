# With over nine providers, a former primary could not forward its acknowledged writes

Status: fixed. Rank 3.

**Found by** an independent model-run test. The entry was never saved, and its dispute gave evidence against the honest provider.

**Cause.** A retired bucket had only its old primaries as partners, so the next pass closed the links to the new ones.

**Fix.** Each lookup of a bucket's current epoch makes its primaries partners. They stay partners while the provider stores a proposal of that bucket.

**Cost.** A former primary keeps its links to the new set while it stores a proposal of that bucket.

**Test.** `former_primary_keeps_the_current_primaries_as_partners_while_it_holds_receipts` in `link_plan.rs`.
