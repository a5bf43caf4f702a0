# After a repeated sign-up, `devices` did not warn about unlisted devices

Status: fixed before a release. Rank 4. Found by an independent model-run test. It was a regression of [the notice's restriction to earlier users](lost-key-rotation-locks-member-out.md).

**Symptom.** An accepted ledger loss gave up a sign-up and its enrollments, and the company repeated the request. `devices` listed nothing and printed no warning, although both devices kept their access.

**Cause.** The ledger took a first bucket from after the loss for a new user's. It cannot tell the two apart.

**Fix.** A first bucket from the 30 days after the loss counts as an earlier user's. At any time, `devices` also warns on a device that the ledger does not know.

**Limit.** If the sign-up is repeated after 30 days, only the unlisted devices themselves warn.

**Cost.** New users of those 30 days get the notice too, until their first revocation.

**Tests.** `only_an_owner_from_before_a_loss_or_its_next_30_days_may_have_unlisted_devices`, and [the original script](../../tests/known-bugs/fixed/repeated-sign-up-hides-unlisted-devices.py), which fails without the fix.
