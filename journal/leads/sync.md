# Suspected faults of `put`, `get` and `sync`

| Lead | Result |
|---|---|
| `sync`, `put` of the parent, `touch`, `rm`, `sync` uploads the deleted file | [Reproduced and fixed](../bugs/touched-file-undoes-rm.md). |
| d96856e and this release alternate `put` with one profile | [Reproduced and fixed](../bugs/alternating-releases-skip-edit.md). |
| `get --version` into a new directory, and `put` of it, reverts the bucket | Reproduced, and intended: that is how an old version is stored again. The later one stays as a conflict copy. |
| A long `put` applies an outdated removal | [Reproduced and fixed](../bugs/long-put-removes-restored-file.md). |
| A second `put` runs entirely between the last check of a long one and the save of its pending commit | Not tested. By reading, its edit becomes a conflict copy. The window has no request, so the first process must be paused in it. |
| `put D`; `put` of a copy of `D`; `rm` of a file whose name another device reuses; `sync D` | [Reproduced and fixed](../bugs/known-put-of-copy-uploads-deleted-contents.md). |
| A nested `put` whose ancestor has replaced a stored file | Not tested. By reading, that file becomes a conflict copy. |
| A nested target is moved out of a source of `put` and synchronized at its new path, and then the source is stored again | [Reproduced and fixed](../bugs/known-put-removes-files-of-moved-directory.md). |
| Two disks without IDs that share most files | [Reproduced and fixed](../bugs/known-sync-takes-second-disk-for-deletions.md). |
| A write through an open descriptor after a replaced file's second hash | [Reproduced and fixed](../bugs/known-write-through-open-descriptor-is-lost.md). |
| Deleting a synchronized directory, then `get --version` and `sync`, undoes the restore | [Reproduced and fixed](../bugs/known-sync-undoes-restore-of-deleted-directory.md). |
| In a full bucket, `gc` spends the reserve, and `gc --keep 0` fails after further autosaves | Seen once by a model-run test. |
