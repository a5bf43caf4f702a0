# `gc --keep N` kept one version too few of a file in a shared folder

An independent model-run test found it, as a regression of [counting both buckets together](../file-identity.md). After three versions, `share` and a fourth, `gc --keep 2` deleted the second.

**Cause.** The vault's last version and the copy that `share` made of it counted as two.

**Fix.** A version of the vault with the contents of the file's oldest version in the folder does not count.

**Cost.** None.

**Test.** `shares::collection_counts_the_copy_of_share_and_its_original_as_one_version`
