# A repeated `get` of a link to a directory wrote through that link

Status: fixed. Rank 4. Promises: F14, F17.

**Found by** an independent model-run test of the clients.

**Symptom.** The second `get site/current restored/current` put the link into the directory that it points to, and
renamed an unrelated file there as a conflict copy. d96856e does the same.

**Cause.** `map_file` followed `LOCAL` to decide whether it is a directory.

**Fix.** If the stored item is a link, `get` follows `LOCAL` only with a trailing slash.

**Failed attempts.** None.

**Cost.** To restore a link into a linked directory, name that with a trailing slash. Without it, `get` refuses.

**Test.** `bases::repeated_get_of_a_link_does_not_write_through_it`, which fails without the fix.
