# Failures of the first release, and their tests

## Problem

Each known failure of `678d78e` had a fix and a test, but most of those tests had never run on that commit. A test that passes there
shows nothing. Each was therefore copied into a checkout of `678d78e`, or its steps were repeated with that commit's binaries.

## Providers, clients and verifiers

| Failure | Test | Result on `678d78e` |
|---|---|---|
| A damaged record of another bucket on all three primaries | `damage_to_one_bucket_on_every_primary_leaves_the_others_in_service` | The intact bucket saved no write in 90 s. |
| One such record and a dead peer | `damaged_bucket_alone_waits_for_a_dead_peer` | The same. |
| All primaries start once without their volumes | `volumes_that_return_to_every_primary_are_served_again` | The same. |
| Nobody can read a former primary's copy | `owner_salvages_the_copy_of_a_former_primary` | Its steps with the binaries: `export` and `read --provider` exit 4, and there is no `--salvage`. |
| A forked process repeats its parent's secrets | `parent_and_child_generate_different_secrets` | The ciphertext, invitation, recovery phrase, signing key and write ID were all equal. |
| The verifiers disagree on a signature whose `R` has mixed order | `stored_edge_cases_have_the_stated_validity`, `test_verifiers_agree_on_specially_constructed_signatures` | On `mixed-order-receipt.json`, `bucketlog verify` prints "Valid" and `verify_file.py` "invalid signature". |
| Sectors of 16 KiB | `journal_writes_whole_sectors_of_16_kib` | With the binaries on the disk below, the provider exits with "journal write: Invalid argument". |
| A former primary discards entries that have receipts | `receipt_of_a_former_primary_outlasts_a_lost_link_its_release_and_a_restart`, `receipt_of_a_former_primary_follows_a_second_migration` | The acknowledged entry never reaches the log. |
| A seal starts while the ledger is late | `no_seal_starts_while_the_ledger_is_late` | The bucket is sealed. |
| A write is reported as saved at a position that is taken | `saved_reply_at_a_sequence_number_that_is_taken_is_a_fork` | `Ok(Saved { sequence: 1 })` in place of `Fork`. |

The test of large sectors uses a simulated disk, because a real one needs root. On Linux 7.3, this gives a real one:

```sh
truncate -s 6G xfs.img
device=$(losetup --find --show --sector-size 16384 xfs.img)
mkfs.xfs -s size=16384 -b size=16384 "$device" && mount "$device" mnt
```

There, `89434b2` started three providers and three ledger nodes, read a blob back after a restart, and saved 5,074 writes of
`bucketlog-bench run --dir mnt --providers 3 --ledger-nodes 3 --buckets 1000 --rate 1000 --duration 5s` without a violation.

## Ledger, evidence and payments

| Failure | Test | Result on `678d78e` |
|---|---|---|
| A provider crashes just after each start | `primary_that_crashes_after_each_first_heartbeat_is_not_slashed` | It is slashed by 500 credits. |
| Two ledger disks are restored in place | `two_disks_restored_in_place_do_not_form_a_majority_with_lagging_nodes` | The ledger answers without the one current node, and lacks an acknowledged record. |
| A late save, then a wipe or a migration | `late_save_yields_evidence_although_its_signer_was_wiped_or_the_bucket_migrated` | Both disputes are dismissed. |
| One ledger node is lost, and the others' file metadata changes | `restarted_nodes_with_changed_file_metadata_rejoin_two_voters_by_one_command` | With that version's two settings in place of the command, the ledger is down for all 120 s. |
| Reads fail with `EIO` | `two_nodes_with_unreadable_files_repair_themselves` | The ledger is down for all 120 s. |
| Ledger nodes 200 to 320 ms apart | `distant_nodes_keep_one_leader_and_replace_it`, `nodes_whose_round_trips_grow_keep_one_leader_and_replace_it` | Both time out after 120 s. |
| Somebody else raises a payer's bill | `neither_an_owner_nor_a_provider_raises_a_payers_bill` | The renewal costs 150 credits in place of 1.5. |
| Ledger nodes diverge | `a_node_whose_history_diverges_stops_before_it_answers` | The node signs a proof of the diverged record. |
| A hole in the Raft log after a snapshot | `a_snapshot_replaces_a_shorter_log_with_a_higher_term`, `a_log_that_lacks_the_last_entry_of_an_installed_snapshot_continues_after_it` | An assertion of openraft fails; the log ends at 3 below a state at 6. |
| A declared loss is slashed without liability | `primary_that_declares_a_challenged_loss_without_liability_is_not_slashed` | The verdict is a penalty. |
