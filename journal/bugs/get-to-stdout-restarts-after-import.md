# `get REMOTE -` started again after an import

An independent model-run test found this. Stdout had a part of one version and then all of the next, and the exit code was 0.

**Cause.** `run_on_current_bucket` assumed that a command which reports a successor has written nothing.

**Fix.** The first write to stdout is recorded, and a command is never repeated after it.

**Cost.** A `get` to stdout that meets an import fails, and must be repeated.

**Test.** `replacement::contents::get_to_stdout_does_not_start_again_after_an_import`.
