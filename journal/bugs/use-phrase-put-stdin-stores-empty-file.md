# `--use-phrase put -` stored an empty file

An independent model-run test found this. The phrase and the contents both came from stdin. `check_standard_streams` now rejects that for `put` and `append`. The test is `profiles::dash_is_rejected_where_it_is_no_standard_stream`.

**Cost.** None.
