# A revoked device added an entry to an archive, and `import` saved it

An independent model-run test found this. A revoked device added an unconfirmed entry to a fresh archive. `verify` accepted it, and `import` copied it although three healthy primaries lacked it.

**Cause.** The issuer key signs a device's unconfirmed entries, and a revoked device keeps that key.

**Options.** Covering the entries by the trailer's signature achieves nothing, because the same key signs the trailer. A new format with the device's own signature does not help either, because the forger can write the old one, which must stay readable.
So the evidence has to come from a bucket.

**Fix.** No export writes a fresh archive with unconfirmed entries, so verification rejects one. If the owner has ever revoked a device, `select_authentic_entries` keeps such entries only if the current bucket, the archive's bucket or one of its copies has them.
It omits them if a majority lacks them, and otherwise requires `--roll-back`.

**Not fixed.** Offline, on another network, or with `--roll-back` after the loss of every copy, nothing distinguishes a forged salvage from a real one. The output says that such entries are unconfirmed.

**Cost.** If the owner has ever revoked a device, an import compares the unconfirmed entries with the buckets, and may need `--roll-back`. Verification rejects a fresh archive with such entries. That was not measured.

**Tests.** `replacement::forged_tails::import_copies_no_entry_that_a_revoked_device_has_added` and `only_the_owner_can_add_unconfirmed_entries`.
