# A later abort hides an activation from a former primary

Status: open. Rank 4.

**Found by** an independent model-run test of the providers.

**Symptom.** A primary is down while one migration activates, another is cancelled and the feed is pruned. It then serves the old
epoch instead of `Moved`, though devices still got correct results.

**Cause.** `list_missed_records` lists `last_abort` first, so `handle_migration_record` clears `successor` and ignores
`Activated`.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/4-protocol/known-abort-hides-activation.py).
