# Recovery selected an import that was interrupted after its copy

Status: fixed. Rank 1. Promises: P5, X8, X10.

**Found by** an independent model-run test of imports.

**Symptom.** After Ctrl-C near the end of `import`, existing devices wrote to the old bucket and a recovered one read
the copy.

**Cause.** Replacement had no commit point. Recovery inferred completion from the copy's last entry, and other devices
from the old bucket's policy.

**Fix.** An import or a switch fences the source, gives the target the final grants behind a fence, commits on the
ledger by comparing the source's generation, and removes the target's fence. Recovery follows the successors of bucket
0. Any device of the owner removes a fence after 25 s, and increments the generation first, so a paused import cannot
commit.

**Failed attempts.** Rejected in design: one current bucket per owner, which breaks SDK programs with independent
buckets; and a fence that names the target, which devices of format version 2 would follow before the commit.

**Cost.** A new ledger table, action and query. Six ledger transactions per import, and two more policy entries in each
bucket. A killed import can block writes for 25 s, and guests until the owner's next command. A process fetches the
policy once more if the bucket ever had one.

**Test.** `seeded_replacements_keep_one_current_bucket_with_every_write_revocation_and_term` kills and pauses
replacements while devices write and revoke. It was not run without the fix; the reproduction script shows the symptom
on d96856e.
