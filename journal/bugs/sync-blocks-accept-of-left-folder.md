# After a revocation had left a folder of 0.4, `sync` blocked its `accept`

An independent model-run test found it. `--with-enrolled` leaves every folder that was accepted with 0.4. The next `sync` stored its edits in the private vault with exit code 0, and `accept` then failed with "Trip is not empty".

**Cause.** The revocation removed the attachment as `rm` does, so the path became private.

**Fix.** The revocation's record also creates an empty directory at the path. While that is empty, `sync` fails for a local tree of that folder that has changes, and leaves it as it is. After `accept` it gives them to the folder. A `put` of one file makes the path private.

A first attempt did that for every folder that the user had left. `turns::folders` failed, because an edit wins over a member's own `rm`. So the record now tells the two apart.

**Cost.** The revocation's record has one more operation. `sync` fails for such a tree until `accept` is repeated.

**Test.** `turns::folder_cases::changes_of_a_left_folder_wait_for_a_repeated_accept`
