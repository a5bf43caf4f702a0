# A migration stalled the repair of a damaged disk

Status: fixed. Rank 3.

**Found by** the [independent check](../promise-check.md#the-fifth-check) of bulk disks and online repair, on real processes.

**Symptom.** A primary loses a bulk disk and declares the damage. Before it has copied a bucket's blobs again, that bucket migrates to a set that still has it.
Its new peers then refuse the missing entries. After 45 s, `missing_bytes` was still 332,217. By the code, it would have stayed so until an hour after the repair's last progress.

**Cause.** A primary with a confirmed copy got the entries of earlier epochs only in a recovery that began after the activation. A primary that stays is confirmed
by its signature of the first checkpoint, whatever blobs it lacks. And the repair declared nothing further during a recovery.

**Fix.** The rule exists so that no peer supplies a release challenge, so it now applies only to a primary that has yet to pass one. That changes a query, and no ledger state.
Independently, a provider now declares the damage again if peers keep refusing it ([footers.md](../footers.md)), which also covers a new primary, and uses 30 minutes of its allowance.

**Test.** `disk_damage_before_the_migration_permits_the_repair_unless_a_release_challenge_is_due` failed before the fix.
