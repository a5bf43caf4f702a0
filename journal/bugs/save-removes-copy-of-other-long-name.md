# An editor's save removed another file's conflict copy if both names were very long

Status: fixed. Rank 2. Promises: F6, S7.

**Found by** an independent model-run test of the open leads.

**Symptom.** Two files of one record shared the first 238 bytes of their names. Saving one as a `Document` removed the
other's conflict copy.

**Cause.** Replay removes the copies of an edit's base, and identifies them by their shortened names and the version
number.

**Fix.** If the writer sees such a copy although its base is current, it omits the edit ID, without which replay removes
no copy.

**Failed attempts.** Rejected: a new rule of replay, on which d96856e would disagree.

**Cost.** A copy that appears between the writer's last request and its save is still removed, and stays in the history.

**Test.** `deletion::conflict_copy_with_a_shortened_name_belongs_only_to_its_own_file`.
