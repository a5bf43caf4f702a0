# A superseded `import` still appended to the committed bucket

Status: fixed. Rank 1. Promises: W2, B2, X8.

**Found by** an independent model-run test of the clients.

**Symptom.** A paused import continues after another has resumed and committed its bucket. If it reads a damaged copy of the archive, its
loss marker deletes the restored blob. If a `switch` lay between the two, another bucket's records take effect.

**Cause.** [The earlier fix](superseded-import-writes-to-live-bucket.md) separated only rollbacks, and primaries accepted an imported entry
at any position.

**Fix.** Each imported write ID states its sequence number, and primaries refuse the entry once that is taken. The first ID also covers the
replaced bucket and the omitted entries, so that such attempts share no bucket on earlier providers either.

**Failed attempts.** None.

**Cost.** An import of another copy with other damage starts over. Applications cannot use those write IDs.

**Test.** `imported_entry_is_refused_once_its_sequence_number_is_taken` and
`import_of_an_intact_copy_shares_no_bucket_with_that_of_a_damaged_one` failed without the fix. Both variants of the finder's script pass.
