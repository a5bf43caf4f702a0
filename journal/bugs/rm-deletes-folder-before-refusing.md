# Rm deletes folder before refusing

An independent model-run test found it. `rm` deleted a folder's bucket, and then refused the vault's lost metadata.

**Cause.** The checks ran after the deletion.

**Fix.** `Vault::prepare_removal` runs in each affected bucket first. [The design](../file-identity.md) has the costs and the limits.

**Test.** `shares::deletion_that_lost_metadata_prevents_keeps_the_shared_folder`
