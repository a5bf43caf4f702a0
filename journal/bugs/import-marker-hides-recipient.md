# A stolen device hides a recipient of file keys behind an import's marker

Status: fixed. Rank 1.

**Found by** an independent model-run test.

**Symptom.** After the revocation, `grants` listed no key, but a key that the device had granted decrypted a later file.

**Cause.** A marked policy counted as granting nothing, while each change kept its keys and writers sealed to them.

**Fix.** Each change of a policy starts from the grants that are in force, and so drops the marker and its keys.

**Cost.** [The design](../complete-revocation.md#costs) lists the costs.

**Test.** `devices::delegated_access::key_behind_an_import_marker_decrypts_no_later_file`, and `devices::model::stolen_device`.
