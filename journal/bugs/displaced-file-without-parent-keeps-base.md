# On NFS, a new file removed the conflict copy of an earlier one

Status: fixed. Rank 2. Promises: F4.

**Found by** the file simulation, in seed 30365.

**Symptom.** The user removed a directory while `sync` had displaced a file in it that had lost a conflict. A new file
at that path counted as an edit of the displaced one, and removed its conflict copy.

**Cause.** `undo_displacement` kept the base if the parent was gone, although the user never saw that file go.

**Fix.** The path loses its base, as it does if its name is taken.

**Failed attempts.** None.

**Cost.** None.

**Test.** `displacement::displaced_file_whose_directory_is_replaced_leaves_no_base`.
