# Queued edit undoes delete tree

An independent model-run test found it. A queued edit restored a note after `delete_tree` or `remove_tree`.

**Cause.** A removal ignored the queue.

**Fix.** It saves the edits first. A deletion drops those that cannot be saved. [The design](../file-identity.md) has the costs and the limits.

**Test.** `shares::removal_covers_the_queued_edits`
