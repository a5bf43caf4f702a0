# The example server gives a recovery key to anyone who knows the user name

Status: open. Rank 4.

**Found by** an independent model-run test, which used the app in Chromium as a new user would.

**Symptom.** Whoever has the key can guess its password offline, at the cost of one Argon2id hash of 64 MiB for each guess.

**Cause.** The example has no login, and listens only on loopback for that reason. A value that the page derives from the password would still allow unlimited guesses online, and the keys that the server has already stored have none.

**Test.** `check_known_bug_recovery_key_needs_no_login` in `check_notes_interactions.py`, an expected failure.

**Rejected.** The page could send a token that WebCrypto's PBKDF2 derives from the password, with a limit on attempts. The server could then guess the password against that token far faster than against Argon2id, and it must learn no password. The SDK does not expose its Argon2id.
