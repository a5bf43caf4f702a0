# `import` accepted an archive that was not of its `--source-network`

Status: fixed. Rank 2. Promises: DV16, X7.

**Found by** a model-run review of [what a revoked key keeps](../revoked-key-limits.md), which claimed that a reader with the genesis file is safe.

**Symptom.** `import --source-network FILE` accepted an archive of any network, if the user's issuer key had signed it. A revoked device keeps that key, and can make up a network whose primaries sign anything.
No such forgery was built. The test uses a real archive of a second network.

**Cause.** `check_archive` used the option only as one more reason for trust.

**Fix.** The archive must be of that network. Without the option, the user's own key still suffices, because an archive must be usable after its network and its genesis file are gone.

**Cost.** None.

**Test.** `import_refuses_an_archive_of_the_users_own_key_that_is_not_of_the_source_network`.
