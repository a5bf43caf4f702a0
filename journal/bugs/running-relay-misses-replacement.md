# A running relay or provider ignores the new genesis file

Status: fixed. Rank 3.

**Found by** an independent model-run test.

**Symptom.** One that has missed the replacement of the only ledger node needs a restart.

**Cause.** Both read the file only at startup.

**Fix.** A relay reads it before each call of the ledger, and a provider every second of an outage.

**Cost.** A relay reads the file before each call of the ledger, and a provider once a second in an outage. That was not measured.

**Test.** `running_provider_and_relay_read_a_replaced_genesis_file`.
