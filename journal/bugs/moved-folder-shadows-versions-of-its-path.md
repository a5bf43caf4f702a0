# Moved folder shadows versions of its path

An independent model-run test found it. A folder that moved to the path of removed files took over their version numbers.

**Cause.** Its offset stayed the record of its first attachment, and a member had none.

**Fix.** `mv` and `accept` renumber the folder if the path has such versions. [The design](../file-identity.md) has the costs and the limits.

**Test.** `shares::folder_is_renumbered_only_at_a_path_with_earlier_versions`

**The finder's script no longer applies.** It expects each old number of a removed file to restore that file. But `put` had printed 14 and 15 both for the private file and for the folder's, so either answer is wrong for one of them, and
[such a number is refused](mv-of-folder-changes-meaning-of-version-numbers.md). In the script's scenario, the numbers 11 to 15 fail with a message that has both new numbers. `history` lists all 20 versions, and `get --version` restored each with the right contents.
