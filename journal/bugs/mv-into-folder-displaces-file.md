# Mv into folder displaces file

An independent model-run test found it. `mv` between buckets replaced a file by a directory.

**Cause.** It did not check the destination's ancestors.

**Fix.** It uses `check_destination`, like a rename in one bucket. [The design](../file-identity.md) has the costs and the limits.

**Test.** `shares::rename_into_a_folder_displaces_no_file`
