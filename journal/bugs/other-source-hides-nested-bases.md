# A `put` from another source into a synchronized directory makes the enclosing `put` lose bases

Status: fixed. Rank 2. Promises: F4.

**Found by** `commands_on_nested_targets_undo_no_change`, with a second source of `put`.

**Symptom.** `sync home/notes`; `put scan home/notes`; `put home`. The last command keeps files that the user has deleted, and the next `put
scan` makes a false conflict copy.

**Cause.** Taking over the other source's base raised the first unsynced version of all of `home`, so the put state seemed later than the
nested one. If the nested one did win, it erased the other source's bases but not its entry.

**Fix.** Taking over a base raises nothing. The other source keeps its bases until the nested directory has downloaded its tree.

**Failed attempts.** None.

**Cost.** None.

**Test.** `sources::put_takes_the_bases_of_a_nested_target_after_a_put_from_another_source` and
`other_source_keeps_its_bases_until_a_nested_target_has_downloaded_its_file`.
