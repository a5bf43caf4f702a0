# The explorer called a valid archive invalid

Status: fixed. Rank 2.

**Found by** an independent model-run test, which used the app in Chromium as a new user would.

**Symptom.** `/verify` answered "Not valid" for each archive with a shared folder.

**Cause.** It verified the whole file as one archive, and ignored the table of parts.

**Fix.** It verifies each part, and that each shared folder belongs to the vault's owner, as `bucketlog verify` does.

**Cost.** The table is at the end, so the node buffers the upload: at most 64 MiB for each of 4 uploads.

**Test.** `check_export_in_the_explorer` in `check_notes_interactions.py`.
