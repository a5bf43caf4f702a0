# Members could not decrypt a blob that was appended during an outage

Status: fixed. Rank 4. Promises: A3.

**Found by** an independent model-run test of the clients.

**Symptom.** Later appends did not share its key.

**Cause.** In a bucket without revocations, appends used the data key and wrote no key entry.

**Fix.** Every append to a shared bucket confirms the file key. See
[known-same-data-key-on-two-networks](known-same-data-key-on-two-networks.md).

**Failed attempts.** None.

**Cost.** No further cost.

**Test.** `keys::next_blob_shares_the_key_of_a_private_one`.
