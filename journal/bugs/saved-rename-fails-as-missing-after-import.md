# A saved rename failed as missing after an import

Rank 2. An independent model-run test found it. A rename was saved, its reply was lost, and an import replaced the bucket. The device repeated the rename there, and reported `NotFound`.

Its cause, fix and cost are those of [the repeated deletion](deletion-is-repeated-after-import.md). For a rename, a test checks only the new error. The original script was not run after the fix.
