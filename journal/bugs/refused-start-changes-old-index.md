# A refused start deletes a file in the index of release 0.3

Status: fixed.

**Found by** an independent model-run test.

**Symptom.** `index/v0` was gone.

**Cause.** `lsm-tree` removes earlier manifests when it opens a directory.

**Fix.** It opens a temporary directory of hard links. Where those are unsupported, the index is rebuilt.

**Cost.** The migration of an old index links each of its files, or rebuilds the index if the file system has no hard links. That was not measured.

**Test.** `fixtures::read_only_store_changes_no_file_of_an_old_index`.
