# An idle session missed an import after a salvage

An independent model-run test found this. It listed the old bucket without an error.

**Cause.** Without a majority, the successor is reported as an error, which `wait_for_change` ignored.

**Fix.** That error ends the wait too.

**Cost.** None.

**Test.** `queue::wait_ends_when_a_failed_head_names_a_successor`.
