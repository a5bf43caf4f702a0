# After a revocation has left a folder of 0.4, `sync` blocks its `accept`

Status: open. Rank 3. Found by an independent model-run test.

- **Symptom:** `--with-enrolled` leaves every folder accepted with 0.4. The next `sync` on any device moves its files to `.bucketlog-kept`, and uploads edits to the private vault at that path with exit 0. `accept` then exits 1, "Trip is not empty", and the members never get the edit. Regression against 0.4.
- **Cause:** `finish_revocation` (sharing/revocation.rs) removes the attachment, so the path becomes private. `accept` (sharing.rs, `attach_empty_directory`) needs an empty directory.
- **Repeats:** 4 of 4.

**Test** None. Its reproduction runs an earlier release, and no fixture is recorded yet.
