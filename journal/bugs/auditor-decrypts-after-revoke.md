# A former guest that became an auditor decrypted everything

Status: fixed. Rank 1. Promises: A3, A5.

**Found by** an independent model-run test of the clients.

**Symptom.** Its `get` returned files from after the revocation.

**Cause.** An auditor was an ordinary reader, to which every file key was sealed. Only the lack of the data key
restricted it.

**Fix.** The policy marks an auditor as a reader that is also in `deleters`, a combination that grants nothing more. Key
entries list it without a key, and one that gives it a key is replaced. A demotion waits for the policy lease like a
revocation.

**Failed attempts.** Rejected: a new policy encoding, which providers and devices of d96856e cannot decode; and refusing
the grant, which cannot know who has the data key.

**Cost.** Earlier auditors look like readers until they are granted again. A writer on d96856e still seals keys to
auditors.

**Test.** `keys::auditor_with_the_data_key_decrypts_nothing_later`. Without the fix, the auditor decrypted the later
entries.
