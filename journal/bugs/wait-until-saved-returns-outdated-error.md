# wait_until_saved returned an outdated error

An independent model-run test found this. The edit was saved a moment later.

**Cause.** The wait read the errors of attempts that preceded it.

**Fix.** It accepts only later attempts. See [session-polling.md](../session-polling.md).

**Cost.** The wait reports an error only after one more attempt.

**Test.** `api::wait_ignores_the_error_of_an_earlier_attempt`.
