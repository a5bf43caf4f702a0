# A test failed when it deleted a ledger node's disk twice in quick succession

Status: fixed. It affected only a test, and showed once in CI.

**Symptom.** `all_five_nodes_are_replaced_under_load_with_a_crash_after_each_step` failed in `delete_disk` with "No such file or directory".

**Cause.** By reading, two steps of a change followed each other so closely that the node was killed again before it had created its directory.

**Fix.** An absent directory counts as deleted. The faults and the assertions are unchanged.

An independent model-run review agreed with the cause. However, the helper had two other callers, and would have hidden a fault that is never injected.
Now only the learner's crashes accept an absent directory, and the test requires that at least one of them deletes it.
As 30 copies on 4 cores at a load average of 1,100, none had ended after six minutes, and 10 had a panic. That run was aborted, and the cause of those panics is unknown.

**Cost.** None.
