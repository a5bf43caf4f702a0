# Rm after mv keeps versions before share

An independent model-run test found it. After `mv` of a shared folder or a file in it, `rm` left the versions from before `share`.

**Cause.** Those were looked up in the vault by the new path.

**Fix.** `History` follows a version into the folder, and through the renames of both. [The design](../file-identity.md) has the costs and the limits.

**Test.** `shares::versions_from_before_share_follow_the_file_and_the_folder`
