# An import to another network claimed that the old bucket was read-only

Status: fixed. Rank 2. Promises: X10.

**Found by** an independent model-run test of imports.

**Symptom.** Other devices went on writing to the old network, against the message.

**Cause.** The message was unconditional.

**Fix.** The command names the bucket that it has replaced, and says that one on another network is not replaced.

**Failed attempts.** Fencing the old bucket would stop its devices, which cannot follow across networks.

**Cost.** None.

**Test.** `import_from_another_network_replaces_no_unrelated_bucket_and_says_that_the_old_one_stays_writable`. It was
not run without the fix; the reproduction script shows the symptom on d96856e.
