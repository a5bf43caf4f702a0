# A device on d96856e writes to an unfinished import whose index it is given

Status: open. Rank 2. Promises: X8. A remaining trigger of [old-device-selects-uncommitted-import](old-device-selects-uncommitted-import.md).

**Found by** running that release's commands beside an import that was stopped after each round.

**Symptom.** `init --recover --bucket-index N` selects the bucket, as does `switch --bucket-index N` before its second entry. It saves the
device's writes, which no other device sees. They stay readable there. If its primaries answer, `delete-bucket` then needs `--current`, and
`import` needs `--roll-back` while that is the owner's last bucket.

**Cause.** With an index, that `init` asks no node about imports. Primaries do not know that a bucket is an unfinished import, and its log
cannot start with a fence, because entries keep their sequence numbers.

**Fix.** None. Primaries would need the state from the ledger, in a form that those of d96856e accept, and would then admit only imported
write IDs. That is not built, because it only narrows the bug. A bucket is writable from its creation, which a payer may perform days before
the import, and that release must be able to [import into it](reused-empty-target-strands-writes.md) while it is empty. A finished import
would also take no write until its primaries have heard of the commit.

**Failed attempts.** Naming the source as the successor on the ledger stops only the commands that search for a bucket. Rejected in design:
refusing a write after an imported entry, which misses an empty bucket, and blocks the finished imports of earlier releases.

**Cost.** None.

**Test.** [An expected failure](../../tests/known-bugs/2-import/old-device-names-unfinished-import.py).
