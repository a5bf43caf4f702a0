# `join` does not authenticate the inviting owner

Status: fixed. Rank 3. Promises: A8, A2.

**Found by** an independent model-run test of export and import.

**Symptom.** A stranger who knows a guest's public key sends an invitation, which `join` accepts silently. The stranger reads the
guest's uploads, and the profile then refuses the real invitation.

**Cause.** `join_bucket` trusts the owner key that the invitation contains.

**Fix.** `join` needs the expected owner's key in `--owner`, unless the profile already has a bucket of that owner. Neither `grant` nor the
error prints that key, so a stranger's invitation alone is not enough.

**Failed attempts.** None.

**Cost.** Scripts must add the option. A guest who takes the key from the stranger too is not protected. An SDK program compares
`BucketAccess::owner` itself.

**Test.** `grant_and_revoke_control_appends_and_reads` failed without the fix. The script that showed it passes.
