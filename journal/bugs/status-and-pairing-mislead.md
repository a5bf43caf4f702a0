# `status` hides a revocation, and `init --pair` ignores `--timeout`

Status: fixed. Rank 4. Found by a model-run trial of the documents.

**Symptom.** `status` on a revoked device printed no warning. After Ctrl-C on the other device, `init --pair` waited silently for 60 s, and then advised an option that had no effect.

**Cause.** `status` reads only what is public. The pairing's timeout was a constant.

**Fix.** `status` asks the ledger for the devices. `init --pair` says what it waits for, and uses `--timeout`.

**Cost.** One ledger query in `status`.

**Test.** `abandoned_pairing_ends_at_the_timeout_and_status_names_a_revocation`.
