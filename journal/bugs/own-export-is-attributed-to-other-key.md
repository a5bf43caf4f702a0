# The owner's own archive was said to be exported by "not the owner"

Status: fixed. Rank 4.

**Found by** an independent model-run test, with `init` and `export` on 0.4.

**Cause.** A device signs an archive with the owner's issuer key, and the summary compared the exporter only with the owner's key.

**Fix.** Since `58456af7`, the summary calls such a key "a device of the owner, or another user", so it no longer makes a false claim. The original reproduction passes.

**Cost.** None.

**Test.** None was added for this report.
