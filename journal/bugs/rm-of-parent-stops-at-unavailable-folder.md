# Rm of parent stops at unavailable folder

An independent model-run test found it. `rm --keep-history` removed nothing while one folder was unavailable.

**Cause.** It returned at the first failure.

**Fix.** It removes the rest, and then returns the error. [The design](../file-identity.md) has the costs and the limits.

**Test.** `shares::removal_of_a_parent_continues_after_an_unavailable_folder`
