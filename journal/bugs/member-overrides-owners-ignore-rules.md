# A member makes the owner's `sync` upload ignored files

Status: fixed. Rank 1.

**Found by** an independent model-run test.

**Symptom.** The owner ignores `*.key` above a shared folder. A member stores `!*.key` in the folder, and then reads the owner's key.

**Cause.** The nearest ignore file decided, whoever had written it. By reading, a member's `*` also ended the search for outer files when the target was a subdirectory.

**Fix.** A file in the folder cannot include what a file outside it ignores. That also applies to the owner's own `!` rules there. A guest of a whole vault is not covered: it can edit every ignore file in the vault, and its `!` rules still override the files above the synchronized directory.

**Cost.** The owner's own `!` rules in a shared folder no longer include what an outer file ignores.

**Test.** `turns::folder_cases::member_cannot_include_what_a_parent_ignores`.
