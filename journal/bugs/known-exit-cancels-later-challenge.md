# An exit cancelled a later challenge, and `audit` exited 0

**Found by** an independent model-run test.

**Symptom.** A provider that had dropped every blob waited for a replacement. One appeared during its challenge, and it left without a verdict.

**Cause.** Only challenges from before the exit postponed it, because anyone could otherwise delay it forever. `audit` then reported only the new primaries.

**Fix.** A challenge postpones the move of its bucket unless it was opened while another one already did. That bounds the delay. A challenge that is opened during that delay, or
during the move itself, is still cancelled. `audit` then reports the provider as inconclusive, and exits 4.

**Cost.** Anyone can delay the move of one bucket once, by as many challenges as it pays for before the exit's next pass.

**Test.** `exit_that_waits_for_a_replacement_also_waits_for_a_challenge_that_is_opened_meanwhile`. No test covers the exit code after a cancellation.
