# One damaged sector makes a lone survivor's salvage return nothing

Status: fixed. Rank 3. Promises: X11.

**Found by** a model-run test, once. Three chosen offsets did not reproduce it. Damaging every offset of a journal of 12 rounds on a simulated disk did.

**Symptom.** Two primaries are gone, and the third has damage in the update that created the bucket. It no longer knows the bucket, although every entry is intact.

**Cause.** That update was the only record with the bucket's owner and primaries, until a policy, an agreement or a migration changed them. Replay skips the updates of an unknown bucket.
No other offset cost more than one entry, with 8 inverted bytes or a zeroed 512-byte sector. So the earlier report of up to 23 entries after one damaged record is
[fixed](damaged-update-truncates-salvage.md) apart from this case.

**Fix.** A salvage needs only the owner, and a bucket's ID is a hash of the owner's key and an index. So the store admits a caller whose key gives that ID with one of the first 16,384 indexes, and
replays the log from an empty record. It writes nothing in advance, and needs no ledger. Once the provider has the bucket's record from the ledger again, that decides instead.

**Failed attempts.** The first fix journaled a second copy of the info before each log's first update. It left out the logs of earlier releases, and [cost 1.5 KB per write](../fix-cost.md#the-cause-of-the-disk-use) at full size.
Putting the info into the first update itself saves that record. But an update with info is never packed or collapsed, so each log's first entry would have stayed forever.

**Test.** `eight_damaged_bytes_cost_a_salvage_at_most_one_entry`, `zeroed_sector_costs_a_salvage_at_most_one_entry` and `log_of_release_3_is_salvaged_without_its_first_record`. Each failed before the fix.
