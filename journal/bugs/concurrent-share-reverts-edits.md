# Concurrent share reverts edits

An independent model-run test found it. The slower of two `share` commands wrote its copy over later changes.

**Cause.** Its record had no condition.

**Fix.** Each record of the copy expires unless it is the next entry after its writer read the bucket. [The design](../file-identity.md) has the costs and the limits.

**Test.** `shares::slower_of_two_shares_changes_nothing`
