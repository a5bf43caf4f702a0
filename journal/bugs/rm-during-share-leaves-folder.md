# Rm during share leaves folder

An independent model-run test found it. `rm` of a parent exited 0 beside `share`, and the folder stayed.

**Cause.** A rejected `Remove` was ignored.

**Fix.** A removal is repeated if one of the user's devices has shared a directory of the tree meanwhile. [The design](../file-identity.md) has the costs and the limits.

**Test.** `shares::removal_beside_share_leaves_no_file`
