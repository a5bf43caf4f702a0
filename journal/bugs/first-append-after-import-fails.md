# A device's first `append` after an import exits 1 if `rm` ran since its last command

Status: open. Rank 4. Promises: X10. Partly a regression of [salvaged-append-is-saved-twice](salvaged-append-is-saved-twice.md).

**Found by** an independent model-run test of the import fixes.

**Symptom.** The owner runs `rm`, `export` and `import`. Another device's `append` of new bytes exits 1: "an unconfirmed `append` of the same bytes may
have been saved and then deleted". Nothing is lost, and the message says to repeat the command. With two old primaries paused for 6 s, this is a
regression. With the old bucket deleted, or two of its primaries dead, it also failed before that fix.

**Cause.** `encrypt_blob` gets no head within 3 s, so `append_plaintext` stores the device's outdated log size as `origin`. `find_write` then counts every
deleted entry after it as possibly this write, although the import committed before the write was created.

**Attempts.** None: it was found too late for a fix and its independent test. The causing fix, b9995126, stays, because its bug had rank 2.

**Test.** [An expected failure](../../tests/known-bugs/4-import/first-append-after-import-fails.py).
