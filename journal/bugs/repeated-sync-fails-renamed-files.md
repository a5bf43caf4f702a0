# After SIGKILL during a rename, the repeated `sync` fails for untouched files

Status: fixed. Rank 3.

**Found by** an independent model-run test.

**Symptom.** It exited 1 with "it changed while it was being read" for thousands of files.

**Cause.** The pass removed the killed one's hard links after its scan, which set the files' change times.

**Fix.** It scans again after it has removed a staging directory.

**Cost.** The first pass after a killed one scans twice. That was not measured.

**Test.** `turns::directory_cases::pass_that_removes_abandoned_links_fails_no_file`.
