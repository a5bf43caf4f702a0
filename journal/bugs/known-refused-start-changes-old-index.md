# A refused start deleted a file in the index of release 0.3

Rank 4. An independent model-run test reproduced this on 0.4. [refused-start-changes-old-index.md](refused-start-changes-old-index.md) has the cause, the fix, its limits and the test.
Its original reproduction needs release 0.3, and was not run again.

**Cost.** That of [refused-start-changes-old-index](refused-start-changes-old-index.md).
