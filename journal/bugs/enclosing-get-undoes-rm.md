# A first `get` and `sync` of enclosing directories upload a file that `rm` has deleted

Status: fixed. Rank 1. Promises: F4, F19.

**Found by** `commands_on_nested_targets_undo_no_change`, with a second source of `put`.

**Symptom.** `sync home/notes/work`; `rm` of one of its files; `get home/notes`; `sync home` uploads that file.

**Cause.** A first `get` replaced the bases of all paths that it did not restore with `Intent::Compare`, also in a subtree that had been a
target. A first `sync` exempted such a subtree from every comparison, also from that one.

**Fix.** Both keep the bases of earlier targets, and `sync` then compares what is marked inside them.

**Failed attempts.** None.

**Cost.** None.

**Test.** `sources::enclosing_get_and_sync_do_not_upload_a_file_that_rm_has_deleted`.
