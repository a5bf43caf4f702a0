# Who may destroy history, and what a revoked key can read

## Problem

A guest with the default grant could `rm` the owner's files with all their versions. A revoked key could decrypt later `append` blobs.
After an import, other devices went on writing to the old bucket.

## Policy version 2

| Question | Options | Choice |
|---|---|---|
| May the writers of a version 1 policy delete? | Yes, until the owner's next change; only in a leader's proposal; no | No. The first leaves every existing guest able to delete, and the second a guest with one cheating primary. Saved entries are never checked again. |
| Can the rule frame a primary? | | Admission, votes and the `Revoked` defense call one function. That leaves a guest's receipt from just before an upgrade, which no policy entry follows. The lapse of a guest's delete entry therefore never counts against a provider. |
| Where is the successor recorded? | The ledger; a record of the files; the policy | The policy. Devices do not ask the ledger, and a record would not stop `append`. It names the replaced bucket, because an import copies policy entries. |
| What does another device do then? | Fail until the user switches; warn; follow the successor | The command line follows it and says so. Failing was built first, and broke the test that restores on a second device. A warning would return outdated files with exit code 0. The SDK returns a typed error, because its caller opens the bucket. |

## The primaries' rule was not enough

The owner's `gc` deletes what the catalog tells it to, and guests write the catalog. These ways were found by reading the replay rules:

| A guest | Then `gc` would | Now |
|---|---|---|
| Discards versions | Delete their packs | The record needs a signature. The entry's writer would not do, because an import replaces it with the owner. |
| Indexes a live chunk at a false location | Delete the true one | An unsigned index only adds a location. |
| Calls an appended blob or a key entry a pack, page or reserve | Delete it | It reads the entry's type first. |
| Omits records from a link, or files from a snapshot | Compact without them | It ignores both, at the cost of downloading guests' uploads once. |

A writer that once had the delete grant could omit its revocation from a link, in two ways:

| The former deleter | Now |
|---|---|
| Signs a compaction that names the old policy | A device reads the entry headers back to the policy entry that really precedes it. A fresh policy hash that still allows the key spares that scan. Requiring the current policy alone would lose a valid compaction at its signer's revocation, when the records are already deleted. |
| Indexes records and its revocation as packs, which the scan of `gc` then skips | Unless it has provably seen every policy entry, the scan skips only packs that the owner has signed for. |

A false link or snapshot still hides records from readers until the next `gc`. Scanning on every replay would make each new device of a
shared bucket read every entry. Trusting only the owner's links needs a signature in each header, which is not built.

## Appended blobs

Rotating the key inside the policy entry would make revocation and rotation atomic. But `Bucket::revoke_key` has no file keys, and old
logs have key entries, so both mechanisms would have to exist. Appended blobs use the files' key entries instead.

Rotating after every policy entry, as files do, broke the stored-format test: the first `append` in a bucket with one old grant took two
sequence numbers. It would also have broken programs that decrypt with `BlobCipher`. So the data key stays until a key is removed, and the
policy version in a fresh checkpoint shows that no policy entry is hidden. Applications delete ranges of their log, key entries included, so
each later blob seals its key to the owner and the writer, at about 300 bytes.

The first version failed without a fresh checkpoint. That would end receipts in the very case that disputes exist for: two primaries
stop, and the third acknowledges a write. A key that only the owner can derive fails too, because later guests need it, and an offline
device cannot know that one has come and gone. So such a blob has its own key, sealed to the owner and the writer.
