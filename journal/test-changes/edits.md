# Test changes for queued edits

`devices::model::saved_files_stay_and_revoked_devices_regain_nothing` created notes under `peer/` on devices whose cache did not
have that accepted folder, and expected the other user to receive them. That is the disclosure by path that
[edit-identity.md](../edit-identity.md) removes. The device now refreshes its vault before it creates such a note. The seeds and
the assertions are unchanged. `new_file_enters_its_later_directory_if_the_user_shares_that_but_no_accepted_folder` covers the
device that does not know the folder.

An independent model-run check read this change. It is justified, because the dropped case expected the disclosure. It is slightly less strict: no test has a device without a catalog that creates a note in an accepted folder.

## The transactions of an autosave

`check_autosave_transaction_count` was looser for a time. It also requires 1 to 7 writes and at least one read, and has its limit of 19 again, since [the fix](../bugs/autosave-needs-more-reads.md).

## A late `rm`

`device_keeps_the_writes_that_a_partitioned_bucket_saved_after_its_import` has one more file, which a permanent `rm` deletes during the partition. Its assertions are unchanged.
