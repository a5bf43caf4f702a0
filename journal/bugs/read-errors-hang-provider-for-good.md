# Intermittent read errors sent a provider into an endless loop

Rank 3. An independent model-run test reproduced this on 0.4. [read-error-hangs-provider.md](read-error-hangs-provider.md) has the cause, the fix, its limits and the test.
Its original reproduction now passes.

**Cost.** That of [read-error-hangs-provider](read-error-hangs-provider.md).
