# Files that `get --version` has brought up to date get no base

Status: fixed. Rank 1. Promises: F4, F6, F7, F19.

**Found by** an independent model-run test of the clients.

**Symptom.** A synchronized directory is behind, and `get --version` writes files at their current version. The next `sync` uploads one as a
conflict copy after another device has run `rm` and reused its name, makes a false conflict copy of an edited one, and downloads a deleted
one again.

**Cause.** The fix of restored-current-version-undoes-rm only removed the mark. `infer_bases` then gave an untouched file an inferred base,
and the others kept their outdated ones.

**Fix.** Such a file gets the current version as its base, also when a killed `get --version` is repeated.

**Failed attempts.** Rejected: bases in a new directory too. Its first `sync` would no longer take it for a copy, and would store all the
old versions.

**Cost.** None.

**Test.** `bases::restored_version_that_was_current_becomes_the_base`.
