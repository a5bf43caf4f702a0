# Leads in the catalog, collection and queue

| Lead | Result |
|---|---|
| A `gc` of d96856e revives a note, or causes conflict copies | Reproduced: [old-gc-drops-document-base](../bugs/old-gc-drops-document-base.md). |
| Conflict copies after a queue upgrade | Not run. By reading, an edit on an unverified cache of d96856e has log size 0 as its origin, which triggered the same bug. It remains for a note whose opened contents also precede a discarded version. |
| Document reads fail beside `gc` | Reproduced: [document-read-fails-after-gc](../bugs/document-read-fails-after-gc.md). |
| The reserve covers no whole pack | Present, and stated in docs/reference/files.md: `rm` of a file in a shared pack exits 1 with `lacks_quota` until the rest of that pack fits. |
| A `gc` of d96856e in a bucket with a lost page | Reproduced, also with `rm`, and fixed: [old-gc-after-lost-page-deletes-files](../bugs/old-gc-after-lost-page-deletes-files.md). |
| A collapsed loss marker, or one of d96856e, in place of a record | By reading, it no longer stops a collection. The files of later snapshots stay. |
| Summaries are never dropped | Present by reading; not run. |
