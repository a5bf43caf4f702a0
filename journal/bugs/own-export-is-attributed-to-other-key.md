# The owner's own archive was said to be exported by "not the owner"

Status: fixed. Rank 4.

**Found by** an independent model-run test, with `init` and `export` on 0.4.

**Cause.** A device signs an archive with the owner's issuer key, and the summary compared the exporter only with the owner's key.

**Fix.** The original reproduction passes on the current code. It already passed before the other fixes to archives, so no change was made for it, and the commit that ended it was not identified.

**Test.** None was added for this report.
