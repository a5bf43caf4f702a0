# After a repair to an expensive provider, the owner could neither revoke nor delete

Status: fixed. Rank 3. Found by an independent model-run test.

**Symptom.** The write limit fell from 64 MiB to 1.9 MiB, far below the written bytes, and `revoke` and `rm` exited 1. After `fund --lower` had left no allowance, `rm` was refused too.

**Cause.** A move shrinks the write allowance with the term. Delete entries are refused at 5 times the limit, and policies at 6 times. `rm` first appends a blob that records the removal, which needs allowance.

**Failed attempt.** A repair raised the paid limit to a quarter of the log's charged bytes. That admitted delete entries and policies, but not the blob. A higher floor on the paid limit would have let an owner gain its allowance again,
by moving to high prices and back.

**Fix.** Under version 5 of the rules, no move and no reduction lowers the write limit below the log's use plus 4 MiB. That minimum is stored apart from the paid limit, and the higher one applies. So it never exceeds an earlier limit, and no later purchase or move adds to it.

**Test.** [The script](../../tests/known-bugs/fixed/expensive-repair-blocks-revocation.py), `repair_to_a_far_higher_price_leaves_only_the_writes_of_a_removal` and `move_to_a_higher_price_and_back_gains_no_write_allowance`. The seeded runs of moves
check the minimum after each activation. All four fail without the fix.

**Cost.** A table, and one more read of a sparse row for each agreement. Primaries may take 4 MiB that the shortened term does not pay for. Other writes can use those up, and `rm` then needs `fund`, as in any bucket without allowance.
