# A provider that always answers `CatchingUp` blocks the default salvage

Status: open. Rank 3. Promises: X1, X11.

**Found by** an independent model-run test of [the fix that caused it](salvage-skips-copy-being-indexed.md).

**Symptom.** `export --salvage` keeps exiting 4, although another primary is intact. `--allow-missing` skips that provider.
By reading the code, `import` then needs `--roll-back`.

**Cause.** `Copies::check_readiness` trusts the answer. A dishonest provider can always give it, and so does one whose index stalls, as in the script.

**Attempts.** Current providers now [report storage errors with another status](read-error-blocks-salvage.md). The client cannot verify that an index is
in progress. Ignoring the answer would restore the earlier, worse bug: an archive that silently lacks saved entries. Nothing else was tried.

**Test.** `tests/known-bugs/3-import/unready-provider-blocks-salvage.py`, an expected failure.
