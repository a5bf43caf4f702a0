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
