# `rm` discarded the history of another file's conflict copy if both names were very long

Status: fixed. Rank 1. Promises: F3.

**Found by** an independent model-run test of the open leads.

**Symptom.** Two names shared their first 238 bytes. `rm` of one permanently deleted the versions of the other's removed
conflict copy.

**Cause.** `list_discards` identified a file's copies by their names alone, which are shortened to 255 bytes.

**Fix.** A copy with such a name must also have the contents of the file's version that it names as its source.

**Failed attempts.** None.

**Cost.** If such a file has lost its name to a directory, `rm` leaves its removed copy, which can be named itself.

**Test.** `deletion::conflict_copy_with_a_shortened_name_belongs_only_to_its_own_file`.
