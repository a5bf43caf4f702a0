# File deleted during share reaches members

An independent model-run test found it. Members restored a file that `rm` had deleted during the copy.

**Cause.** Each round of the copy left history in the bucket, and `rm` ignored an unfinished share.

**Fix.** `share` discards and collects everything else before `Attach`, and `rm` prunes the copy. [The design](../file-identity.md) has the costs and the limits.

**Test.** `shares::file_that_is_deleted_during_share_reaches_no_member`
