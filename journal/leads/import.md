# Suspected faults of imports, exports and keys

[clients-and-protocol.md](clients-and-protocol.md) has further ones.

| Lead | Result |
|---|---|
| `delete-bucket` of an unfinished import races with its commit | Not reproduced if the commit is first: it exits 4. The other order is [fixed](../bugs/first-import-commits-deleted-bucket.md). |
| A repeated `import --request` and `create-buckets` leave an empty bucket that the payer renews | Not run. By reading, it loses no data, and `delete-bucket` or `renew --except` ends the payments. |
| A writer replays ciphertext between an owner's buckets | Not run. An import copies ciphertext unchanged, so a blob cannot be bound to one of them. |
| Another guest's `gc` precedes the sharing of a private blob's key | Not run. The owner and the writer can always decrypt such a blob. |
| `import` selects providers that have just died | Not run. By reading, it exits 4 before the fence, and the next attempt takes another bucket. |
| Anyone with the ciphertext can sign an old archive as fresh | Not run. `is_fresh` is a statement by `exporter`, which `verify` prints. By reading, `import` compares the archive with the bucket whatever it states. |
| A bucket confirms writes although the ledger has fenced it | Not run. Three primaries that cannot reach the ledger cannot learn of the fence, and must keep saving during a ledger outage. |
| A brief ledger outage makes `import` advise `--roll-back` | From reading; not run. |
