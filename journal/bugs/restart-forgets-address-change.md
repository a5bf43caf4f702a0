# A restart of all ledger nodes forgets an address change

Status: fixed. Rank 3.

**Found by** an independent model-run test.

**Symptom.** The nodes connect to the old address, and the ledger stays stopped.

**Cause.** The change was in the log but in no snapshot, and the survey precedes the replay.

**Fix.** A starting node takes the configuration from the entries that it knows to be committed, and also tries the addresses of later entries.

**Cost.** [The design](../ledger-accepted-loss.md#cost) lists the costs.

**Test.** `changed_address_survives_a_restart_of_all_nodes`.
