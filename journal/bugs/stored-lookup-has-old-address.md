# A stored lookup keeps a provider's former address

Status: fixed. Rank 4. Promises: S5, M10.

**Found by** an independent model-run test of the fix for [stale-device-ledger-outage](stale-device-ledger-outage.md).

**Symptom.** A bucket moves, and a new primary then changes its address. During a ledger outage, a device that missed the move gets the old
one.

**Cause.** Only an activation refreshed a stored lookup.

**Fix.** A peer's new address makes the provider fetch every stored lookup again that has another.

**Failed attempts.** None.

**Cost.** Each change of address, and each start after unfinished updates, reads all stored lookups.

**Test.** `stored_lookups_follow_a_change_of_address` failed without the fix.
