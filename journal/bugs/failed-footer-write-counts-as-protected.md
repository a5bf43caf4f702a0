# A failed footer write is not repeated, and `unprotected_bytes` counts its range as protected

Status: fixed.

**Found by** an independent model-run test.

**Symptom.** After 12 s with a full bulk disk, 4.3 MB of the journal had no footer while the metric showed 8,440 bytes.

**Cause.** The writer's cursor advanced before the write, and stood for the coverage.

**Fix.** The cursor is gone, and the installed files alone show the coverage. See [the coverage of footers](../footer-coverage.md).

**Cost.** [The design](../footer-coverage.md#costs) lists the costs.

**Test.** `recoveries::footer_counts_as_protected_only_once_a_bulk_disk_has_it`.
