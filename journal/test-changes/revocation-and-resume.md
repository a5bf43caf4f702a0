# Changed tests of revocations and of the ledger's recovery

| Test | Change | Reason |
|---|---|---|
| `unavailable_folder_fails_a_revocation_only_if_the_user_has_accepted_it` | It is now `*_whether_or_not_*`, and requires the error to name the invitation's bucket too. | It asserted [the bug](../bugs/revocation-skips-unavailable-invitation.md). |
| `a_cluster_whose_directories_were_all_copied_resumes` | It is now `*_by_one_command`. It requires the nodes to wait, also after a restart, and then to resume with `--accept-data-loss` and after another restart. The workload's check is the same. | **Weaker** about availability. The same steps with older copies [lost records silently](../bugs/restored-ledger-disks-lose-records.md). [A new test](restored-strength.md#second-pass) has the availability that remains. |
| `resume_refuses_a_disk_that_another_node_knows_to_be_old`, `a_node_keeps_committed_entries_*`, and the users of `restore_disk` in `old_disks.rs` | They restore the same bytes like a volume rollback, and not as a file copy. No assertion has changed. | A node now recognizes a file copy, which would hide the rules that they test. |

An independent model-run check read these changes, and found them as strict as before, except where this page says otherwise.
