# A provider that restarted its session could exit because its own port was in use

Status: fixed. Rank 3. Promises: O1.

**Found by** one failure of `volumes_resume_the_buckets_in_which_no_other_disk_has_voted` with `AddrInUse`.

**Symptom.** The provider exits with "cannot listen". That was not seen again, so the cause of that one failure is inferred.

**Cause.** A task owned the listener, and its cancellation raced with the next session's `bind`.

**Fix.** The session's own future owns the listener. The tests' fixed ports also left the range of local clusters, in which one test binds all interfaces.

**Failed attempts.** Blocking the runtime's threads did not reproduce the race on a whole provider.

**Cost.** None.

**Test.** `port_is_free_as_soon_as_the_session_has_ended`, which gets `AddrInUse` without the fix.
