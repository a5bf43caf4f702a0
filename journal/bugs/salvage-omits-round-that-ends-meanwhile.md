# A salvage omitted a round that ended while it waited

An independent model-run test found this. A round that committed between the reads of the checkpoints and of the proposals was in neither. The cause, the fix and the test are those of [the false loss](salvage-reports-concurrent-writes-as-missing.md).

**Cost.** That of [salvage-reports-concurrent-writes-as-missing](salvage-reports-concurrent-writes-as-missing.md).
