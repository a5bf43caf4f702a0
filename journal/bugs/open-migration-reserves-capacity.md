# An open migration reserves capacity that nobody pays for

Status: fixed. Rank 3. Promises: C12.

**Found by** a review of [the fix for free providers](free-providers-reserve-capacity.md).

**Symptom.** An owner buys a large plan and opens a migration. The destination earns nothing and must refuse paying buckets. An owner that
runs the source primaries gets its payments back, and can stall the copy for 24 hours at a time.

**Cause.** The reservation began with the migration, and the payments with its activation.

**Fix.** The reservation begins with the activation, which is aborted with `DestinationFull` if the capacity has been sold. Repairs that one
command opens count each other's quotas. A migration that was opened under earlier rules keeps its reservation until its agreement changes.

**Failed attempts.** Without that count, a batch of repairs chose one provider beyond its capacity. Rejected: paying destinations during the copy
rewards one that stalls, and keeping reservations for repairs lets an owner cause them with its own providers.

**Cost.** Version 3 of the rules. Migrations that compete for a provider's last capacity can each copy a bucket in vain.

**Test.** `open_migration_keeps_no_paying_bucket_from_its_destination`. The random market runs check that no activation oversells a provider.
