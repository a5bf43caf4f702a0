# A document with a damaged queued edit opened with its older text

Status: fixed. Rank 2. Promises: S8.

**Found by** an independent model-run test of the queue, by reading.

**Symptom.** After one bit of a queued edit had flipped, `open_document` and `list_documents` returned the saved
version. Only `flush_queue` reported the damage.

**Cause.** Both dropped the errors of `load_edits`.

**Fix.** They return the error, which names the file. `discard_queued_edits`, or deleting that file, ends it.

**Failed attempts.** None.

**Cost.** `list_documents` fails for any damaged edit, because its path is unknown.

**Test.** `queue::read_of_a_path_with_a_damaged_edit_fails_until_that_is_discarded`.
