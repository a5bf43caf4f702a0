# A session omitted the receipts of a replaced bucket

An independent model-run test found this. After an import and a restart, it had neither the receipts nor their evidence.

**Cause.** It opened only the current bucket and its folders.

**Fix.** It opens each stored bucket with receipts that belongs to the vault's owner, or to the owner of an attached folder.
That omits a folder that the user has left, unless its owner shares another.

**Cost.** A session lists the stored buckets and reads their receipts when it opens a bucket. That was not measured.

**Test.** The command line's tests of receipts after an import run the same function. No test of `cargo test` covers the
session's call.
