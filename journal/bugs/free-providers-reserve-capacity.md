# A plan from providers without a price reserves capacity elsewhere for free

Status: fixed. Rank 1. Promises: C12.

**Found by** a review of the fix for free reservations.

**Symptom.** An owner buys a large plan at three providers that charge nothing, and migrates. The destinations reserve the whole
quota for 30 days, and earn nothing.

**Cause.** A bucket reserved its quota from the opening of a migration to the end of its grace period, whatever its escrow paid
the destinations.

**Fix.** A bucket that moves reserves capacity for twice as long as its escrow pays the new set, after the migration. It is still held through its grace period. A limit on the price rise was rejected: it would keep honest users from
leaving, and an owner can pay any price to its own providers.

**Failed attempts.** None.

**Cost.** A moved bucket that runs into its grace period may lose its reservation early, so its renewal can oversell a provider.
[An open migration](open-migration-reserves-capacity.md) needed a second fix.

**Test.** `plan_from_free_providers_reserves_capacity_elsewhere_only_for_twice_the_paid_days`.
