# Two operator procedures failed as written

Status: fixed. Rank 4. An independent model-run test found this by following the documents.

| Step | Symptom | Fix |
|---|---|---|
| A company takes over the renewal of a folder that its user has paid for. | `account fund` exited 1, and the daemon rejected the bucket, which then turned read-only. Both need `--max-monthly-cost`. | The changelog and the company guide name that option. |
| `restore-journal` runs before any bulk disk has a footer. | It told the operator to mount disks that were mounted. | The message and the runbook refer to the procedure for a lost disk. |

**Test.** None, because only text has changed. The finder saw both corrected procedures succeed.

**Cost.** None.
