# An ignore file in UTF-16 ignored nothing

Status: fixed. Rank 2. Found by an independent model-run test.

**Symptom.** With a `.bucketlogignore` in UTF-16 without a byte order mark, `put` uploaded the ignored file and exited 0.

**Cause.** ASCII text in that encoding is valid UTF-8 with a NUL after each letter, so its rules matched no name.

**Fix.** An ignore file with a NUL byte is invalid, because no name has one. Its directory is skipped with a message that names the encoding.

**Cost.** None.

**Test.** `rules_in_utf16_without_a_byte_order_mark_are_rejected`. It failed without the fix.
