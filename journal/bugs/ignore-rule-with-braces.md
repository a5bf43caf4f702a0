# Braces in a rule were alternations

Status: fixed. Rank 2. Promises: F11.

**Found by** an independent model-run test of the file commands.

**Symptom.** `{private}/` ignored `private/`.

**Cause.** The `ignore` crate extends the syntax of git.

**Fix.** Braces outside character classes are escaped.

**Cost.** A rule such as `*.{a,b}` must become two.

**Test.** `braces_are_literal`, which fails without the fix.
