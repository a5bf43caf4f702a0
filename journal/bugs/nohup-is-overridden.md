# File commands end on SIGHUP under `nohup`

Status: fixed. Rank 4. Promises: F13 (it exits on Ctrl-C or SIGTERM).

**Found by** an independent model-run test of the file commands.

**Symptom.** `nohup bucketlog sync DIR --watch &` exits 0 without a message on the SIGHUP of a logout, so the directory silently stops being
synchronized. `put` exits 1 with "interrupted by SIGHUP".

**Cause.** `SignalGuard::install` (`crates/bucketlog/src/commands/mod.rs`) installs a handler although the inherited disposition is
`SIG_IGN`.

**Fix.** No handler is installed for an ignored SIGHUP.

**Failed attempts.** None.

**Cost.** None.

**Test.** `watch_under_nohup_continues_after_sighup` failed without the fix.
