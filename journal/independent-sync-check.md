# Seven reports of an independent sync checker

An independent model-run checker ran 45 random commands per seed on two devices, with shared folders, and compared each `sync` with a three-way merge by path. It flagged 7 of 25 seeds. None is a loss.

| Seeds | What `sync` did | Verdict |
|---|---|---|
| 9002, 9006, 9009, 9010, 9019 | It exited 1 for a local change whose path a shared folder had taken, named the file and left it. | The checker expected the upload, which would give a private file to the members. |
| 9000 | It skipped, with a warning, two files that equal versions which the bucket had removed and discarded. | Documented. The files stayed. |
| 9017 | A further edit of the version that had lost the name removed its unchanged conflict copy. | Documented. |

A corrected checker accepts those three results, and requires that a path which `sync` names stays unchanged on both sides. All 25 seeds then ran to their end without a report.
