# Concurrent accept moves folder

An independent model-run test found it. Two concurrent `accept` commands succeeded, and the folder was at one path.

**Cause.** The second `Attach` moved it.

**Fix.** The record expires unless it is the next entry, and a repeat finds the attachment. [The design](../file-identity.md) has the costs and the limits.

**Test.** `shares::second_of_two_concurrent_accepts_fails`
