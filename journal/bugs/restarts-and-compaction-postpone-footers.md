# Restarts and compaction postpone the footers

Status: fixed.

**Found by** an independent model-run test, as two leads.

**Symptom.** With a restart every 30 s, a busy provider wrote no footer for 16 minutes. On a large store, `unprotected_bytes` grew to 12.9 GB.

**Cause.** The delay of a footer began again at each start. Each footer of 4 MiB also waited for a whole step of compaction, whose lock it needed.

**Fix.** All earlier records are due 5 s after a start. A check now waits only while compaction replaces a file. See [the coverage of footers](../footer-coverage.md).

**Cost.** [The design](../footer-coverage.md#costs) lists the costs.

**Test.** `recoveries::frequent_restarts_do_not_postpone_the_footers_of_a_busy_store` and `compaction::footers_are_written_while_a_compaction_is_blocked`. The large store was not measured again.
