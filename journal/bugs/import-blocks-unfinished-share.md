# Import blocks unfinished share

An independent model-run test found it. After an import, each `share` of an unfinished folder failed.

**Cause.** The vault kept the replaced bucket's index.

**Fix.** `check_pending_share` follows the successors. [The design](../file-identity.md) has the costs and the limits.

**Test.** `shares::archives::unfinished_share_continues_after_an_import`
