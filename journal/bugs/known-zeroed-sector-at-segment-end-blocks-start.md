# One zeroed sector at the journal's end stopped a provider

Rank 4. An independent model-run test reproduced this on 0.4. [zeroed-sector-at-segment-end-blocks-start.md](zeroed-sector-at-segment-end-blocks-start.md) has the cause, the fix, its limits and the test.
Its original reproduction now passes.

**Cost.** That of [zeroed-sector-at-segment-end-blocks-start](zeroed-sector-at-segment-end-blocks-start.md).
