# Changed tests of the marketplace

| Test | Change | Reason |
|---|---|---|
| `full_replacement_blocks_neither_a_more_expensive_one_nor_the_owner` | Without an owner's request, it expects the expensive provider after 30 minutes of refusals, instead of after one. The owner's case is unchanged. | Taking it after one refusal was the bug `brief-full-disk-shortens-term`. |
| `Harness::delete_bucket` | The primaries report an empty bucket after the deletion. The expected refunds are unchanged. | A part of the refund now waits for those reports. |
| `credits_are_conserved` and its variant | They also draw reductions and deletions without reports, which changes each seed's steps, and they check every statement. | The operations are new. |
| The script `second-payer-restarts-grace-period` | Replaced by two ledger tests, one with a full bucket and one with a bucket that fits the payer's plan. | Its bucket was empty, so its plan is now lowered and the whole grace period is paid for. |
| `import_that_would_shorten_a_prepaid_term_is_refused_and_names_the_option` | The old bucket is extended after the request is paid, and not before. | A paid request now buys the prepaid term, which a new test checks. |

## Independent check

A model that wrote none of these changes compared each with its predecessor by reading. It ran no mutations.

| Test | Verdict |
|---|---|
| The full replacement | As strict. `repair_retries_a_cheap_destination_for_the_repair_delay_before_it_takes_an_expensive_one` bounds the delay from both sides. |
| `Harness::delete_bucket` | As strict. The seeded runs cover a deletion without reports. |
| `credits_are_conserved` | Its assertions are stricter. The earlier operations are 6% fewer of the steps. |
| The script | Stricter: exact days replace a bound of a third of the price. The case no longer runs on real processes. |
| The refused import | As strict: the same refusal, message and override. |

## Renewals by a common date, and the cost of an import

| Test | Change | Reason |
|---|---|---|
| `daemon_renews_the_most_urgent_buckets_that_its_budget_pays_for` | Replaced by `daemon_spends_a_short_budget_on_the_buckets_that_end_first`, which checks each bucket's end to the day, and the 503. | It expected one whole term for one bucket and nothing for the other. That order was the bug `expensive-renewal-blocks-all-others`. |
| Three tests in `replacement/`, and the script `empty-target-blocks-restore` | They stop an import with `--max-cost 10` instead of 0. The assertions are unchanged. | They need the empty bucket of a failed import. The limit now covers the creation too, so 0 creates none. |
| `lapsed_plan_of_the_owner_falls_back_to_the_payers_with_its_whole_grace_period` | It expects 30 paid days instead of 26. | The payer no longer pays a day of notice for the owner's plan. |

An independent model-run check read these changes, except the replacements for `second-payer-restarts-grace-period`, and found them as strict or stricter.

## Shares of the budget, and the reserve of writes

| Test | Change | Reason |
|---|---|---|
| `daemon_signs_up_users_once_for_callers_with_the_token_and_within_its_budget` | The budget is 2.3 instead of 3 credits. The assertions are unchanged. | It expected a 402 for a sign-up of 1.2 credits while 1.8 remained. Now 1.1 remain. |
| `daemon_spends_a_short_budget_on_the_buckets_that_end_first` | The budget is 6.825 instead of 4.55, so that the share of early renewals equals the former budget without the disputes' share. A sign-up must then succeed. | Spending all of it was the bug `early-renewals-exhaust-budget-for-sign-ups`. |
| `requested_folder_gets_the_prepaid_term_and_the_current_delegation_of_its_vault` | The later payment for the vault is for 300 instead of 120 days. | 90 of 120 days is what a regular renewal leaves, and no longer a reason to refuse. |
| `repair_to_a_far_higher_price_still_admits_deletions_and_revocations_but_no_blob` | Replaced by `repair_to_a_far_higher_price_leaves_only_the_writes_of_a_removal`, which checks the exact limit. | It expected the refusal of the blob that `rm` needs. |
| `lower_plan_still_holds_the_live_bytes_the_written_bytes_and_the_entries` | The former bound applies to the paid allowance, and the limit is exactly 4 MiB above the use. | The same |
| The script `wrong-clocks-after-reboot-drain-escrow` | It is unchanged in `fixed/`, under a longer name. The expected failure is now an error of 2 days. | Only smaller errors remain. |

An independent model-run check read these. It found two weaker: `requested_folder_gets…` bounds the new threshold only loosely, and `daemon_spends_a_short_budget…` no longer exhausts the whole budget. The others are as strict.
[Both are restored](restored-strength.md#second-pass).
Rust tests replace the expected failures of early renewals and of both needs for the user's credits.
