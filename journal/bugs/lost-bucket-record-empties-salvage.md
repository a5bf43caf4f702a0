# One damaged sector makes a lone survivor's salvage return nothing

Status: open for logs that release 0.3 or earlier began; fixed for new ones. Rank 3. Promises: X11.

**Found by** a model-run test, once. Three chosen offsets did not reproduce it. Damaging every offset of a journal of 12 rounds on a simulated disk did.

**Symptom.** Two primaries are gone, and the third has damage in the update that created the bucket. It no longer knows the bucket, although every entry is intact.

**Cause.** That update was the only record with the bucket's owner and primaries, until a policy, an agreement or a migration changed them. Replay skips the updates of an unknown bucket.
No other offset cost more than one entry, with 8 inverted bytes or a zeroed 512-byte sector. So the earlier report of up to 23 entries after one damaged record is
[fixed](damaged-update-truncates-salvage.md) apart from this case.

**Fix.** The first update of a log is preceded by a copy of the bucket's info. A vote's sync lies between the two copies, so they are in different sectors. It costs one record of about 600 bytes per log, and no index row.

**Failed attempt.** Putting the info into the first update itself saves that record. But an update with info is never packed or collapsed, so each log's first entry would have stayed forever.

**Remaining.** A log that an earlier release began, or that begins with a collapsed run, has one copy. So may a log whose first copied entries share a sector with its creation. A salvage could do without the record if
its request carried the bucket's index, from which the provider can check the owner. That was not built, because the case needs two lost primaries and that one sector.

**Test.** `eight_damaged_bytes_cost_a_salvage_at_most_one_entry` and `zeroed_sector_costs_a_salvage_at_most_one_entry`. Both failed before the fix.
`log_of_release_3_is_salvaged_without_its_first_record` is the expected failure of the remaining case.
