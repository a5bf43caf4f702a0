# Two tests assumed that a migration activates epoch 1

Status: fixed. It affected only tests.

**Found by** `providers_whose_first_registrations_were_lost_keep_a_bucket_that_moved_to_them`, which timed out in 6 of 32 copies on 4 cores, at a load average of 400 to 700.

**Cause.** `migrate` repeats a migration whose seal has timed out. In all six, the providers restored epoch 3, while the test waited for the proof of epoch 1, which never existed.

**Fix.** That test and `providers_restore_a_migration_that_an_accepted_loss_gave_up` wait for the epoch that `migrate` has printed. Their faults and limits are unchanged.

Three more of 96 copies failed at load averages of 400 to 1,600, each at a documented refusal: a destination had sent no heartbeat for 5 s, or ledger nodes had not answered `ledger resume` for 3 s. Those are unchanged.

**Cost.** None.
