# The explorer sometimes did not check a small, complete upload

Status: fixed. Rank 4.

**Found by** the browser test, which failed in 2 of 7 runs on a loaded machine.

**Symptom.** The page said "The file was not checked: incomplete multipart stream" for a valid evidence file.

**Cause.** multer 3.1.0 polls the body twice while it searches for the first boundary. If the whole body arrives between those
polls, it reports the end of the stream without searching again.

**Fix.** The handler requests the first field once more after that error. The body is then in the parser's buffer.

**Failed attempts.** None.

**Cost.** A workaround for a library, which a fixed version would make unnecessary.

**Test.** `form_that_arrives_between_two_polls_is_verified`, which fails with that message without the fix.
