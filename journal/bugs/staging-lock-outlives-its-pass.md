# A staging directory stayed locked after its pass

Status: fixed. Rank 4. `file_is_kept_after_a_kill_at_any_disk_step_exactly_if_its_version_is_discarded` failed once on a loaded machine, with one more entry in the synchronized directory.

**Cause, by reading.** The lock was released by closing its descriptor. Other tests of that process start a shell, and a child shares the descriptor until its `exec`. The next pass then takes the directory for a running download's, and leaves it. An application that starts programs could see the same.

**Fix.** Dropping the directory unlocks it explicitly.

**Cost.** None.

**Test.** `dropped_directory_is_unlocked_although_a_child_process_shares_its_descriptor` holds a duplicate of the descriptor.
