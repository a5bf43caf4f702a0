# A provider that is not liable for a challenge avoids its verdict by exiting

Status: open. Rank 3.

**Found by** a model-run test of [the fix for liable challenges](exit-cancels-running-challenges.md).

**Symptom.** A primary has dropped every blob of a bucket that has had a deletion. It answers its challenges with the exoneration for a later deletion, and
exits. The repair cancels them, so it gets no verdict `uncommitted`. `audit` then checks the new primaries, and exits 0. No data is lost, and that verdict has no penalty.

**Cause.** `is_answer_due` keeps only a liable challenge beyond its epoch. An honest primary that lags sends the same exoneration, and cannot catch up once it is a former
primary, so a verdict would blame it for a migration.

**Possible fix.** Postpone the activation of an exit's repair until the provider's challenges in that bucket have ended. It was not built: anyone could then delay an exit with challenges.

**Script.** `tests/known-bugs/3-rules/exit-cancels-unliable-challenge.py`.
