# `join` does not authenticate the inviting owner

Status: open. Rank 3. Promises: A8, A2.

**Found by** an independent model-run test of export and import.

**Symptom.** A stranger who knows a guest's public key sends an invitation, which `join` accepts silently. The stranger reads the
guest's uploads, and the profile then refuses the real invitation.

**Cause.** `join_bucket` trusts the owner key that the invitation contains.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/3-import/known-stranger-invitation.py).
