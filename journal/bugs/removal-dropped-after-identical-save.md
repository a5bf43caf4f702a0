# A removal that replaced a queued edit was dropped after another editor had saved unchanged contents

Status: fixed. Rank 2. Promises: S8.

**Found by** an independent model-run test of the open leads.

**Symptom.** An editor saved a note, and then edited and removed it offline. Another device saved the first contents
again. The removal was reported as saved, and the note stayed.

**Cause.** `find_base` compared the editor's last contents, which were never saved, and not those of its last save.

**Fix.** A removal also applies to the contents of the editor's last saved version.

**Failed attempts.** None.

**Cost.** A removal that finds other contents loads the history.

**Test.** `queue::removal_that_replaces_an_edit_applies_to_the_last_saved_contents`.
