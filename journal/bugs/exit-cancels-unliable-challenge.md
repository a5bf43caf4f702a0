# A provider that is not liable for a challenge avoids its verdict by exiting

Status: fixed. Rank 3.

**Found by** a model-run test of [the fix for liable challenges](exit-cancels-running-challenges.md).

**Symptom.** A primary has dropped every blob of a bucket that has had a deletion. It answers its challenges with the exoneration for a later deletion, and
exits. The repair cancels them, so it gets no verdict `uncommitted`. `audit` then checks the new primaries, and exits 0. No data is lost, and that verdict has no penalty.

**Cause.** `is_answer_due` keeps only a liable challenge beyond its epoch. An honest primary that lags sends the same exoneration, and cannot catch up once it is a former
primary, so a verdict would blame it for a migration.

**Fix.** An exit opens no repair of a bucket while a challenge in it that was opened before the exit has no result. The provider remains a primary, so an honest one can catch up and pass. Later challenges do not count, so nobody can
prolong an exit. A liable challenge counts too, since its exoneration could follow the repair. Neither an eviction's repair nor a recovery from a disk loss, during which no queued challenge starts, waits.

**Rejected without being built.** Postponing the activation would keep a sealed bucket from taking writes. Keeping the challenge beyond its epoch would blame an honest primary that lags.

**Limit.** A challenge without liability is still cancelled if it is opened after the exit began, or if another primary's repair or the owner ends the epoch.

**Test.** `exit_waits_for_the_verdict_of_an_earlier_challenge_without_liability` and the two tests after it. [The script](../../tests/known-bugs/fixed/exit-cancels-unliable-challenge.py) covers it on real processes.
