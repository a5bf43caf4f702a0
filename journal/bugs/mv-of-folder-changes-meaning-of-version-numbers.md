# After `mv` of a shared folder, a noted version number restored an earlier version

An independent model-run test found it, as a regression of [the renumbering](moved-folder-shadows-versions-of-its-path.md). It needs a destination with removed files.

**Cause.** The folder's new numbers started at the move's record, so they overlapped its old ones.

**Fix.** A renumbering by `mv` adds 10^9, and the old numbers keep their meaning. [The design](../file-identity.md) has the limit.

**Test.** `shares::numbers_from_before_a_renumbering_restore_the_same_versions`
