# Rejoining providers cancelled a receipt by the quota of their earlier membership

Status: fixed. Rank 1. Promises: M3, W8.

**Found by** an independent model-run test of migration.

**Symptom.** A bucket left two providers, grew, and moved back. They answered a former primary's forwarded entry with `Resolved`,
and it discarded the entry.

**Cause.** Nothing cleared `BucketInfo::limits` when a provider left, and a joining provider gets its first agreement only after
the activation.

**Fix.** That of [former-primary-stale-term](former-primary-stale-term.md). `enter_epoch` also forgets limits that were stored in
an inactive role.

**Failed attempts.** The first test moved the bucket away and back and then wrote. It passed without the fix, because the
agreement arrives with the activation. The feed must be held back.

**Cost.** None beyond that fix.

**Test.** `rejoining_providers_do_not_apply_the_limits_of_their_earlier_membership` and
`primaries_whose_feed_is_behind_do_not_cancel_the_receipt_of_a_former_primary` in the simulator.
