# `export -` wrote a file named `-`

An independent model-run test found this. Stdout had only the summary, because the argument was used as a path. `check_standard_streams` now rejects it, also for `append --receipt` and `migrate --proof`. The test is `profiles::dash_is_rejected_where_it_is_no_standard_stream`.

**Cost.** None.
