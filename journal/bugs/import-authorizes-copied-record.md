# After an import, a writer's copy of a deleter's record discards versions

Status: open. Rank 1. Promises: A4.

**Found by** reading the code, and reproduced with the script below.

**Symptom.** A guest with `--delete` runs `rm`, and the owner restores the file with `import --roll-back`. A dishonest guest without
`--delete` appends a copy of that record, which leaves the version in the history. After the next import, the version is gone from the new
bucket. The replaced bucket and its archive are unchanged. By reading, any record that the deleter has signed in another bucket serves too.

**Cause.** An imported write ID tells only whether the owner wrote the entry. `Keyring::may_be_author` therefore accepts any other signer.

**Fix.** None.

**Failed attempts.** None was built. Rejected in design: a third form of write ID for writers that may not delete. d96856e takes any other
form for the owner's, and would then trust that writer's links and snapshots, with which it can hide any file without a rollback. Also
rejected: distrusting all imported records of guests, which invalidates their compactions, whose earlier records are deleted. Untried:
decrypting the guests' records during the import, which the SDK's import has no keys for, and omitting those whose signer is not their
writer.

**Cost.** None.

**Test.** [An expected failure](../../tests/known-bugs/1-import/import-authorizes-copied-record.py).
