# The alert rules omitted four conditions of the runbook

Status: fixed. Rank 4. Found by an independent model-run test.

**Symptom.** No rule used `failed_disks`, `bulk_disk_errors_total`, `damaged_ranges` or `journal_disk_available_bytes`. A disk that stayed at `min_free_bytes` raised no alert, because the only rule for space needs a falling trend.

**Fix.** Each has a rule. The one for space assumes the default `min_free_bytes`, which no metric has.

**Cost.** The check of the journal after an upgrade raises a warning if it takes over 30 minutes.

**Test.** `alerts.test.yml`. Its four new cases failed without the rules.
