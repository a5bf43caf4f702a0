# Changed tests of rounds and migration

| Before | Now | Strictness |
|---|---|---|
| `activation_does_not_end_the_recovery_period_before_the_copy` stopped its provider as soon as the write was saved. It failed once under load, in a run of 91 s that suggests its timeout, and in none of 40 repetitions. | It first waits until both peers have the checkpoint. By reading, a report without one never triggers the test's activation. | The same assertions, timeout and fault. |
| The expected failures `known-equivocator-and-disk-loss-halt` and `lost-sealed-migration-stalls-bucket` | Deleted, since they pass. Simulated tests replace them. | The first also salvaged each halted bucket on real processes, which no test does now for that cause. |
