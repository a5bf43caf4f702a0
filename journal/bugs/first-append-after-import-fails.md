# A device's first `append` after an import exits 1 if `rm` ran since its last command

Status: fixed. Rank 4. Promises: X10. Partly a regression of [salvaged-append-is-saved-twice](salvaged-append-is-saved-twice.md).

**Found by** an independent model-run test of the import fixes.

**Symptom.** The owner runs `rm`, `export` and `import`. Another device's `append` of new bytes exits 1: "an unconfirmed `append` of the same bytes may
have been saved and then deleted". Nothing is lost, and the message says to repeat the command. With two old primaries paused for 6 s, this is a
regression. With the old bucket deleted, or two of its primaries dead, it also failed before that fix.

**Cause.** `encrypt_blob` gets no head within 3 s, so `append_plaintext` stores the device's outdated log size as `origin`. `find_write` then counts every
deleted entry after it as possibly this write, although the import committed before the write was created.

**Fix.** Without a fresh head, `append` asks the ledger for a successor before it stores or submits the write, and it takes `origin` from any one primary.
The first also removes the wait for the append's timeout in the replaced bucket.

**Failed attempts.** Rejected in design: ignoring deletions that precede the write's creation. An import replaces the times in write IDs, so the successor
does not show when an entry was deleted.

**Cost.** An `append` without a fresh head waits up to 2 s more if the ledger is down too.

**An offline device.** If no primary answered and the import came later, the device still had an outdated origin, and exited 1 once. `append` now stores its write only
once a primary responds (`Bucket::wait_for_primary`), so an attempt that reaches none leaves nothing to search for. The first version probed with failover. With two paused primaries and
`--timeout 1s`, it never tried the third, which the original script `known-identical-append-merged` caught. It now also probes each primary at once. A primary that responds
only with refusals supplies no checkpoint, and the origin then stays outdated.

**Test.** `first_append_after_an_import_ignores_earlier_deletions`, `append_that_reaches_no_primary_ignores_deletions_after_an_import` and
`append_without_a_majority_ignores_earlier_deletions_after_a_restore` failed without the fix.
