# One hung bulk disk blocked a provider's start

Rank 3. An independent model-run test reproduced this on 0.4. [hung-bulk-disk-blocks-start.md](hung-bulk-disk-blocks-start.md) has the cause, the fix, its limits and the test.
Its original reproduction now passes.

**Cost.** That of [hung-bulk-disk-blocks-start](hung-bulk-disk-blocks-start.md).
