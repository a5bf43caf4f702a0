# `put FILE newdir/` stored a file named `newdir`

Status: fixed. Rank 4.

**Found by** an independent test of the fixes of the file commands, by reading.

**Symptom.** The next `put` of another file to `newdir/` replaced the first, which stayed only in the history.

**Cause.** Parsing `REMOTE` dropped the slash.

**Fix.** A file goes into a `REMOTE` that ends with `/`, as it does into such a `LOCAL` of `get`.

**Failed attempts.** None.

**Cost.** A script that relied on the old name must omit the slash.

**Test.** `files::file_goes_into_a_new_directory_whose_name_ends_with_a_slash`.
