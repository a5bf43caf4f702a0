# `mv` of a shared folder succeeded during its deletion

Status: fixed. Rank 2. Found by an independent model-run test.

[repeated-rm-leaves-folder-to-members](repeated-rm-leaves-folder-to-members.md) has its cause, fix, cost and test.
