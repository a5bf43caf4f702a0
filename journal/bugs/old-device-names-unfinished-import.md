# A device on d96856e writes to an unfinished import whose index it is given

Status: fixed. Rank 2. Promises: X8. A remaining trigger of [old-device-selects-uncommitted-import](old-device-selects-uncommitted-import.md).

**Found by** running that release's commands beside an import that was stopped after each round.

**Symptom.** `init --recover --bucket-index N` selects the bucket, as does `switch --bucket-index N` before its second entry. It saves the
device's writes, which no other device sees. They stay readable there. If its primaries answer, `delete-bucket` then needs `--current`, and
`import` needs `--roll-back` while that is the owner's last bucket.

**Cause.** With an index, that `init` asks no node about imports. Primaries do not know that a bucket is an unfinished import, and its log
cannot start with a fence, because entries keep their sequence numbers.

**Failed attempts.** Naming the source as the successor on the ledger stops only the commands that search for a bucket. Rejected in design:
refusing a write after an imported entry, which misses an empty bucket, and blocks the finished imports of earlier releases.

**Cost.** None.

**Fix.** Nodes [refuse d96856e](../release-refusal.md). Writes that it has already saved in an unfinished import still block `import` and `delete-bucket`.

**Test.** `incomplete_copy_with_a_write_of_an_earlier_release_is_protected` covers the stored writes.
