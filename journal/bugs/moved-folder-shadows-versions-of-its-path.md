# Moved folder shadows versions of its path

An independent model-run test found it. A folder that moved to the path of removed files took over their version numbers.

**Cause.** Its offset stayed the record of its first attachment, and a member had none.

**Fix.** `mv` and `accept` renumber the folder if the path has such versions. [The design](../file-identity.md) has the costs and the limits.

**Test.** `shares::folder_is_renumbered_only_at_a_path_with_earlier_versions`
