# A local cluster does not start after a move to another file system

Status: fixed before a release. Rank 3. Found by an independent model-run test. It is a regression of [the detection of copies](restored-ledger-disks-lose-records.md).

**Symptom.** `cluster up` waited for 120 s, advised a command that needs running nodes, and stopped them.

**Cause.** Every ledger node reported a copy, and nothing accepted that.

**Fix.** Nodes name that case on `/health`. `cluster up` then prints a warning, and records the acceptance itself. It does not do so if any disk is empty, corrupt or unreadable.

**Cost.** Users' transactions wait for 15 s after such a start.

**Test.** `tests/known-bugs/fixed/moved-local-cluster-does-not-start.py`, which is the reproduction that failed.
