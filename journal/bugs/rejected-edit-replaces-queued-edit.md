# An edit that failed on a full disk replaced the queued one

An independent model-run test found this. The rejected text was saved.

**Cause.** The first copy of the value was written before the second had space.

**Fix.** Both copies get their space first. A copy-on-write file system can still fail between the two writes.

**Cost.** A write first extends both copies, and needs the space for both. That was not measured.

**Test.** `write_without_space_for_its_second_copy_keeps_the_value` in bucketlog-state covers new copies. Overwritten ones
need a file system that can be filled.
