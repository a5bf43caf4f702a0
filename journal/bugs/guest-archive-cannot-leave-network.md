# A read-only key's archive cannot be imported on another network

Status: fixed. Rank 4. Promises: B11, X7, P1.

**Found by** an independent model-run test of export and import.

**Symptom.** The owner imports an archive that a `--read-only` key exported on a different network. The command exits 3 and
demands the original network's genesis file.

**Cause.** `open_archive` trusts only the network that `--network` selects, which is also the destination.

**Fix.** An archive is also trusted if the profile has a bucket on its network, or if `import --source-network` names that network's genesis file.

**Failed attempts.** None.

**Cost.** None.

**Test.** `archive_of_a_read_only_key_is_imported_on_another_network` failed without the fix.
