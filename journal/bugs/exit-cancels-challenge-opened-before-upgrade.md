# An exit cancelled a challenge from before the upgrade

**Found by** an independent model-run test.

**Symptom.** A challenge of 0.3 was running at the upgrade. Its provider exited, and got no verdict.

**Cause.** Only the opening of a challenge wrote its obligations.

**Fix.** The adoption of version 5 of the rules adds them for all running and queued challenges.

**Cost.** The adoption of version 5 of the rules reads every provider's running and queued challenges once. That was not measured.

**Test.** `running_and_queued_challenges_of_earlier_rules_postpone_an_exit`.
