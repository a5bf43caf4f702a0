# Buckets that derive from another

An import and a shared folder each create a bucket, paid by the user or by a company. Those four paths each copied a different part of the source's
agreement, and six reports came from the parts that they left out. `market/derived_bucket.rs` now states one rule: before data enters the bucket, it has
the account that renews its source, the prepaid term, and the current delegation.

| Option for a bucket that the user creates under a company | Why not, or why |
|---|---|
| Warn | The bucket would still lapse. |
| Let the ledger copy the manager's acceptance | A user could add any number of folders to the company's renewals, without a request that the company can refuse. |
| Require a request | Chosen. `share` already did so for a payer. It now does for a manager that has accepted the vault, and `import` does for both. |

A user must be able to leave a company that no longer answers. A revoked delegation is the recorded fact that allows a self-paid import, which then warns.

The company buys only the term that it has prepaid itself, since an owner can lengthen a term for free by moving to cheap providers. The user adds what the
user or another account has prepaid beyond that. If the company has extended the vault since its payment for the folder, `share` asks for the request again.
So a repeated request of a folder is free only while the folder is paid as long as the vault.

Folders and imports that 0.4 created stay unaccepted. The daemon logs and counts them once they are due, but stays healthy, because anyone can delegate a
bucket to it. A `switch` to a bucket that the company neither pays for nor manages is still not reported.
