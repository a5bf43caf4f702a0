# `init` deleted a phrase that it could not print

An independent model-run test found this. If the reader of stdout had exited, `init` exited 0 and removed the only copy of the phrase.

**Cause.** `write_stdout` ignores `EPIPE`.

**Fix.** `init` prints with `print_once`, which fails, so the phrase stays in the profile and the error names its file. A closed stdout is not detectable, because Rust's runtime reopens it as `/dev/null`.

**Cost.** None.

**Test.** `profiles::init_keeps_a_phrase_that_it_cannot_print`.
