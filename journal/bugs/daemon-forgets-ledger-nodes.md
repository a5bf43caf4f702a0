# A restarted daemon forgets the changes of the ledger's nodes

Status: fixed. Rank 3.

**Found by** an [independent model-run test](../company-and-membership-check.md) of `account run`.

**Symptom.** The daemon followed the replacement of all three ledger nodes. After a restart it knew only its genesis file's, so it renewed nothing, and `/health` answered 503.

**Cause.** The command line keeps the nodes in the profile's directory, and never creates that for them. A machine that has only `--key-file` has none.

**Fix.** The daemon keeps them in `--state-dir`. Other commands without a profile still store nothing, and need a current genesis file once none of its nodes answers.

**Test.** `daemon_without_a_profile_keeps_the_new_nodes_through_a_restart`.
