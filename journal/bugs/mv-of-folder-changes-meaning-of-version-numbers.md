# After `mv` of a shared folder, a noted version number restored an earlier version

Status: fixed. An independent model-run test found it, as a regression of [the renumbering](moved-folder-shadows-versions-of-its-path.md). It needs a destination with removed files.

**Cause.** The folder's new numbers started at the move's record, so they overlapped its old ones. After the first fix, an old number of the folder still selected a removed private file that had the same path
at that number, and `get` restored that into the folder's directory.

**Fix.** A renumbering by `mv` adds 10^9 to the folder's numbers, and 2 × 10^9 to those that the vault has at that path from the folder's first number on. An old number keeps its meaning if only one of the two had the
path at it. Otherwise it is refused, and the message has both new numbers.

**Cost.** An old number of such a private file needs the folder online. No stored format changes.

**Tests.** `shares::numbers_from_before_a_renumbering_restore_the_same_versions`, and `shares::number_that_a_folder_and_a_removed_file_have_had_restores_neither`, which failed without the second fix.
