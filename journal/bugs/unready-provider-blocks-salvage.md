# A provider that always answers `CatchingUp` blocks the default salvage

Status: fixed. Rank 3. Promises: X1, X11.

**Found by** an independent model-run test of [the fix that caused it](salvage-skips-copy-being-indexed.md).

**Symptom.** `export --salvage` keeps exiting 4, although another primary is intact. `--allow-missing` skips that provider.
By reading the code, `import` then needs `--roll-back`.

**Cause.** `Copies::check_readiness` trusts the answer. A dishonest provider can always give it, and so does one whose index stalls.

**Fix.** The answer is ignored if the ledger and an [intact primary](import-trusts-old-disk.md) answer, because those two hold or name
every saved round. An import still waits for that copy if the archive has lost entries.

**Failed attempts.** [Another status for storage errors](read-error-blocks-salvage.md) removed only one trigger. Always ignoring the answer
was rejected, because an archive would silently lack saved entries again.

**Cost.** Without an intact primary, the refusal takes up to 10 s longer. Without the ledger, the salvage still needs `--allow-missing`.

**Test.** `copy_that_is_being_indexed_is_skipped_only_if_entries_may_be_lost` failed without the fix. The finder's script passes.
