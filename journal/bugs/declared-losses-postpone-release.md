# A new primary could postpone the release of the former ones forever

Status: fixed before its release. Rank 3.

**Found by** a model-run reading of [the redesigned audits](../conclusive-audits.md), and reproduced on the ledger's state machine.

**Symptom.** A new primary declares the loss of one byte every minute, for 0.01 credits each. Its release challenge never starts, and it gets no verdict. The former primaries keep
their copies, and one that exits cannot unstake.

**Cause.** A postponement has no limit, and only a primary that does not confirm its copy had a timeout.

**Fix.** A loss that the provider declares after that timeout, while its copy is still unproven, schedules its replacement. A timeout alone would also replace honest providers whose queue of release challenges is long.

**Test.** `new_primary_that_postpones_its_release_challenge_with_losses_is_replaced`.
