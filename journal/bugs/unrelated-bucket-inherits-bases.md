# The first `sync` or `put` to an unrelated bucket removed files there

Status: fixed. Rank 2. Promises: F4.

**Found by** reading, and reproduced.

**Symptom.** One owner has two buckets with equal files, for example on two networks. A directory that was used with the first one lacks a file. Its first
`sync` or `put` to the second one removed that file there.

**Cause.** A state's first use with a log copied the bases of the owner's last log, so that an import continues without conflicts.

**Fix.** The profile stores each log's lineage, which is the hash of its first blob (`files/tree/lineage.rs`). Bases are copied only within one lineage.

**Failed attempts.** All were rejected by reading:

| Source of the lineage | Why it fails |
|---|---|
| The ledger's successors | `switch` links unrelated buckets too, and an import from another network leaves no record. |
| The file keys | An unrelated bucket's key entry also carries the owner keys of 16 earlier buckets. |
| Version numbers and contents | Two buckets that were filled from equal directories have equal ones. |
| A random ID in the catalog | Existing logs have none, and the import of an earlier archive would drop it. |

**Cost.** One read per profile and log, unless the entry is cached. The first version also read it in every `rm`, which an existing test caught as 1 MiB of extra
reads. A lineage that is unknown needed [another fix](unknown-lineage-propagates-deletion.md).

**Test.** `switches::first_use_of_an_unrelated_bucket_removes_nothing`, which failed without the fix, and
`switches::import_takes_the_bases_of_its_source_after_a_use_of_an_unrelated_bucket`.
