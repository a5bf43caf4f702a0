# An append with a wrong blob or signature was answered as saved

Status: fixed. Rank 2. Promises: I2.

**Found by** an independent model-run test of the provider service.

**Symptom.** A request with a saved entry's header, another blob and a zero signature got `Saved`.

**Cause.** An entry's ID covers only its header, and `admit_entry` verified nothing for an ID that was queued or in the log.

**Fix.** A repeated entry is verified, unless it equals the queued one. The policy and the limits still do not apply to it, so a
retry returns its first position.

**Failed attempts.** None.

**Cost.** A retry of a saved entry may cost one signature check.

**Test.** `copy_of_a_saved_header_with_another_blob_or_signature_is_invalid`. Without the fix the answer is `Saved`.
