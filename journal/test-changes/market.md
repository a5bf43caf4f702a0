# Changed tests of the marketplace

These changes have not been checked independently yet.

| Test | Change | Reason |
|---|---|---|
| `full_replacement_blocks_neither_a_more_expensive_one_nor_the_owner` | Without an owner's request, it expects the expensive provider after 30 minutes of refusals, instead of after one. The owner's case is unchanged. | Taking it after one refusal was the bug `brief-full-disk-shortens-term`. |
| `Harness::delete_bucket` | The primaries report an empty bucket after the deletion. The expected refunds are unchanged. | A part of the refund now waits for those reports. |
| `credits_are_conserved` and its variant | They also draw reductions and deletions without reports, which changes each seed's steps, and they check every statement. | The operations are new. |
| The script `second-payer-restarts-grace-period` | Replaced by two ledger tests, one with a full bucket and one with a bucket that fits the payer's plan. | Its bucket was empty, so its plan is now lowered and the whole grace period is paid for. |
| `import_that_would_shorten_a_prepaid_term_is_refused_and_names_the_option` | The old bucket is extended after the request is paid, and not before. | A paid request now buys the prepaid term, which a new test checks. |
