# Suspected faults of `put`, `get` and `sync`

| Lead | Result |
|---|---|
| `sync`, `put` of the parent, `touch`, `rm`, `sync` uploads the deleted file | [Reproduced and fixed](../bugs/touched-file-undoes-rm.md). |
| d96856e and this release alternate `put` with one profile | [Reproduced and fixed](../bugs/alternating-releases-skip-edit.md). |
| `get --version` into a new directory, and `put` of it, reverts the bucket | Reproduced, and intended: that is how an old version is stored again. The later one stays as a conflict copy. |
| A long `put` applies an outdated removal | [Reproduced and fixed](../bugs/long-put-removes-restored-file.md). |
| A second `put` runs entirely between the last check of a long one and the save of its pending commit | Not tested. By reading, its edit becomes a conflict copy. The window has no request, so the first process must be paused in it. |
| `put D`; `put` of a copy of `D`; `rm` of a file whose name another device reuses; `sync D` | Seen once: the deleted contents are uploaded as a conflict copy. `D` has no bases then, so it counts as a backup with a [last copy](../../docs/reference/files.md#protection-against-accidental-loss). |
| A nested `put` whose ancestor has replaced a stored file | Not tested. By reading, that file becomes a conflict copy. |
| A nested target is moved out of a source of `put` and synchronized at its new path, and then the source is stored again | Seen on real processes. `put` removes the files that the directory had at its old path, and the next `sync` removes them from the moved one, as for a deletion on another device. They stay in the history. |
| Two disks without IDs that share most files | No fix is known: nothing on them tells them from one disk with deletions. |
| A write through an open descriptor after a replaced file's second hash | Not tested. By reading it is lost, as after any replacement by a rename. |
| Deleting a synchronized directory, then `get --version` and `sync`, undoes the restore | Seen once by a model-run test. It may be intended. |
| In a full bucket, `gc` spends the reserve, and `gc --keep 0` fails after further autosaves | Seen once by a model-run test. |
