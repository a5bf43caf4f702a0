# With a full `data_directory`, adding or removing a bulk disk blocks the start

Status: fixed.

**Found by** an independent model-run test.

**Symptom.** Each start ended with `No space left on device`.

**Cause.** Only the boot record could use a spare file.

**Fix.** The activation deletes one spare file if `disks` or `truncated-logs` lacks space. A store with one disk has no spare file, so adding its first bulk disk still needs a few free blocks.

**Cost.** Such a start uses up one spare file.

**Test.** `spill::bulk_disk_can_be_added_or_removed_while_the_data_directory_is_full`.
