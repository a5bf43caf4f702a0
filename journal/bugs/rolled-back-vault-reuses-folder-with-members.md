# A rolled-back vault reuses a folder that has members

A review of the copy of `share` found it. If an import rolls the vault back to a state in which a share is unfinished, the bucket may since have got members.
`share` then replaced their files by the directory's, and `rm --keep-history` deleted the bucket.

**Cause.** An unfinished share's bucket counted as a private copy.

**Fix.** A bucket with members is left alone, and becomes `detached`. One whose members were all removed is not recognized.

**Cost.** The continuation of an unfinished share reads that bucket's policy. That was not measured.

**Test.** `shares::folder_that_a_rolled_back_vault_lists_as_unfinished_keeps_its_files`
