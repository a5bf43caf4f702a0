# Changed tests of revocations and of the ledger's recovery

| Test | Change | Reason |
|---|---|---|
| `unavailable_folder_fails_a_revocation_only_if_the_user_has_accepted_it` | It is now `*_whether_or_not_*`, and requires the error to name the invitation's bucket too. | It asserted [the bug](../bugs/revocation-skips-unavailable-invitation.md). |
