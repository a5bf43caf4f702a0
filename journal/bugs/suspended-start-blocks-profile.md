# A command that was suspended during its start blocked every other command of the profile

Status: fixed. Rank 3. It was never released.

**Found by** the original script of [stopped-process-blocks-profile](stopped-process-blocks-profile.md), at its 200th suspension of `put`. `head --timeout 2s` still ran after 40 s.

**Cause.** Each command locked the profile's directory, without a timeout, to check whether `bucket.json` needs the version of 0.4.

**Fix.** A command takes that lock only if a file lacks the version. Commands that change the profile's bucket or device key still wait for each other without a timeout.

**Cost.** None.

**Test.** `current_profile_opens_while_a_suspended_process_holds_its_lock` failed without the fix.
