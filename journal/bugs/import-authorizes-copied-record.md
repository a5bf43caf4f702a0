# After an import, a writer's copy of a deleter's record discards versions

Status: fixed. Rank 1. Promises: A4.

**Found by** reading the code, and reproduced with a script.

**Symptom.** A guest with `--delete` runs `rm`, and the owner restores the file with `import --roll-back`. A dishonest guest without
`--delete` appends a copy of that record, which leaves the version in the history. After the next import, the version is gone from the new
bucket. The replaced bucket and its archive are unchanged. By reading, any record that the deleter has signed in another bucket serves too.

**Cause.** An imported write ID tells only whether the owner wrote the entry. `Keyring::may_be_author` therefore accepts any other signer.

**Fix.** If a guest has ever been allowed to delete, `import` replays the entries that it copies while their writers are known
(`files::import_files`): first the archive, and then the later entries, also after the fence. It refuses a guest's record with another guest's
signature, or under a key that the guest could reveal later. `gc` deletes such a record, and `--allow-missing` omits it if the bucket is lost.

**Failed attempts.** Rejected in design: a third form of write ID, which d96856e takes for the owner's, and distrusting all imported records of
guests, which invalidates their compactions.

**Cost.** Two replays of the history. A dishonest guest can delay an import until it is revoked. `Client::import_archive` and earlier releases
have no keys and do not check. If the log has lost metadata, undecryptable records pass, because a lost key entry also explains them.

**Test.** The tests of `replacement::copied_records`.
