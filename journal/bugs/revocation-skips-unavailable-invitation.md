# A revocation exits 0 although an invitation's folder keeps its file key

Status: fixed. Rank 2.

**Found by** a review of the documented limits of a revocation.

**Symptom.** The primaries of a folder that the user has not accepted are down. `devices revoke` warned and exited 0, and the folder's writers kept sealing to the revoked device's group key.

**Cause.** Anyone can invite a user, so such a folder was not allowed to fail the command.

**Fix.** It fails the command like any other folder, after all others are finished. No revocation can be complete without that folder's primaries, because only a policy entry makes writers replace the key.
Letting writers check the ledger was rejected on paper: a member cannot change the policy, and no writer could tell during a ledger outage.

**Cost.** A stranger who pays for an unavailable bucket can make a user's revocations fail, with an error that names only that bucket. They still take effect everywhere else.

**Test.** `unavailable_folder_fails_a_revocation_whether_or_not_the_user_has_accepted_it`, which asserted the opposite for the invitation before ([test changes](../test-changes/revocation-and-resume.md)).
