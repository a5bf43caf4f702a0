# A `COPY` with `If-Match` ignores a change of its source

Status: fixed. Rank 4. Found by an independent model-run test.

**Symptom** `COPY a b` and `COPY b a`, each with `If-Match`, both got 204 and swapped the files.

**Cause** A copy depended only on its destination, in the server's queue and in its record.

**Fix** With a precondition, both include the source. Two buckets have no common commit, so between those only the queue of one server does.

**Cost.** [The design](../webdav-commits.md#costs-and-what-remains) lists the costs.

**Test** `strict_move_has_no_effect_after_a_change_of_its_source_or_of_another_buckets_destination` in `tests/files/shares/conditions.rs`.
