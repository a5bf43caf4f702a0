# Suspected faults of imports, exports and keys

[clients-and-protocol.md](clients-and-protocol.md) has further ones.

| Lead | Result |
|---|---|
| An ambiguous `switch --bucket-index 0` keeps revoked grants | [Reproduced and fixed](../bugs/ambiguous-switch-keeps-grants.md). |
| `delete-bucket` races with a commit | [Reproduced and fixed](../bugs/delete-bucket-races-with-commit.md). |
| `manager revoke` races with a commit | [Reproduced and fixed](../bugs/import-loses-manager-revocation.md). |
| A grant to the inverse of a key | [Reproduced and fixed](../bugs/inverse-key-has-access-during-import.md). |
| A restore replaces an independent bucket that starts like an import | [Reproduced and fixed](../bugs/restore-replaces-independent-bucket.md). |
| `fund` races with a commit | [Reproduced and fixed](../bugs/fund-races-with-commit.md). |
| A faulty copy or a longer partial file blocks a salvage | [Reproduced and fixed](../bugs/faulty-copy-blocks-salvage.md). |
| `delete-bucket` of an unfinished import races with its commit | Not reproduced if the commit is first: it exits 4. The other order is [fixed](../bugs/first-import-commits-deleted-bucket.md). |
| An import by d96856e that began earlier ends during another import's fence | [Reproduced, and partly fixed](../bugs/old-import-ends-during-fence.md). |
| The documented restore deletes the only bucket after a refused import | [Reproduced and fixed](../bugs/refused-import-deletes-only-bucket.md). |
| A repeated `import --request` and `create-buckets` leave an empty bucket that the payer renews | Not run. By reading, it loses no data, and `delete-bucket` or `renew --except` ends the payments. |
| After an import, a writer's copy of a deleter's record is privileged | [Reproduced, and open](../bugs/import-authorizes-copied-record.md). |
| A writer replays ciphertext between an owner's buckets | Not run. An import copies ciphertext unchanged, so a blob cannot be bound to one of them. |
| Another guest's `gc` precedes the sharing of a private blob's key | Not run. The owner and the writer can always decrypt such a blob. |
| `import` selects providers that have just died | Not run. By reading, it exits 4 before the fence, and the next attempt takes another bucket. |
| Anyone with the ciphertext can sign an old archive as fresh | Not run. `is_fresh` is a statement by `exporter`, which `verify` prints. By reading, `import` compares the archive with the bucket whatever it states. |
| A bucket confirms writes although the ledger has fenced it | Not run. Three primaries that cannot reach the ledger cannot learn of the fence, and must keep saving during a ledger outage. |
| A writer on d96856e seals keys to auditors | Not run. It takes an auditor for a reader, and providers cannot inspect a key entry. The changelog has the upgrade step. |
| `is_known_empty` takes the ledger's decision of a pending migration for a seal | From reading; not run. It shares the bound that was [fixed](../bugs/pending-migration-hides-saved-round.md). |
| Import and salvage discard the checkpoint of `find_intact_checkpoint`, so a primary that recovers during its 10 s timeout validates an outdated head | From reading; not run. |
| A brief ledger outage makes `import` advise `--roll-back` | From reading; not run. |
| One append is stored once in each of two switched buckets | Seen once by a model-run test. By reading, the code allows it. |
| `append` just after `import` and `delete-bucket` stalls for 18 s, and under faults can exit 4 | One model-run test saw the stall in 9 of 9 runs. See [first-append-after-import-fails](../bugs/first-append-after-import-fails.md). |
