# After a repair to an expensive provider, the owner could neither revoke nor delete

Status: partly fixed. Rank 3. `revoke` now works, but `rm` still exits 1 in the original reproduction, for a reason that is not examined yet.

**Found by** an independent model-run test.

**Symptom.** The write limit fell from 64 MiB to 1.9 MiB, far below the written bytes, and `revoke` and `rm` exited 1.

**Cause.** A move shrinks the write allowance with the term. Deletions are refused at 5 times the limit, and policies at 6 times.

**Fix.** Under version 5 of the rules, a repair leaves a limit of at least a quarter of the log's charged bytes. A floor at all of them, or for every move, would let
an owner gain its allowance again by moving to high prices and back. An owner who moves the bucket itself can move it back.

**Test.** `repair_to_a_far_higher_price_still_admits_deletions_and_revocations_but_no_blob` covers the rule. `tests/known-bugs/3-market/expensive-repair-blocks-revocation.py` is an expected failure.
