# A session never saved another process's edit

An independent model-run test found this. `wait_until_saved` hung.

**Cause.** A directory sends no notifications.

**Fix.** The session polls the queue. See [session-polling.md](../session-polling.md).

**Cost.** An idle session makes three reads of the local store every 1.5 s. Two processes may upload one edit twice, which adds one version.

**Test.** `api::session_saves_a_cancelled_edit_and_that_of_another_process`.
