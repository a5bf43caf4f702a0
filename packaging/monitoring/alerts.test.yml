# Run with `promtool test rules alerts.test.yml`. Each condition is false for 40 minutes, and then true.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="bucketlog-nodes"}', values: '1+0x39 0+0x40'}
    alert_rule_test:
      - {eval_time: 39m, alertname: BucketlogNodeDown}
      - eval_time: 79m
        alertname: BucketlogNodeDown
        exp_alerts:
          - exp_labels: {job: bucketlog-nodes, severity: critical}
            exp_annotations:
              summary: The node does not answer. Start it; after 30 minutes the ledger moves the buckets of a provider.
  - interval: 1m
    input_series:
      - {series: 'bucketlog_ledger_feed_current{job="bucketlog-nodes"}', values: '1+0x39 0+0x40'}
    alert_rule_test:
      - {eval_time: 39m, alertname: BucketlogLedgerUnreachable}
      - eval_time: 79m
        alertname: BucketlogLedgerUnreachable
        exp_alerts:
          - exp_labels: {job: bucketlog-nodes, severity: critical}
            exp_annotations:
              summary: The provider cannot reach the ledger, and will count as offline.
  - interval: 1m
    input_series:
      - {series: 'bucketlog_is_unreachable{job="bucketlog-nodes"}', values: '0+0x39 1+0x40'}
    alert_rule_test:
      - {eval_time: 39m, alertname: BucketlogProviderUnreachable}
      - eval_time: 79m
        alertname: BucketlogProviderUnreachable
        exp_alerts:
          - exp_labels: {job: bucketlog-nodes, severity: critical}
            exp_annotations:
              summary: No peer can connect to the provider. Check its public address and its firewall.
  - interval: 1m
    input_series:
      - {series: 'bucketlog_stuck_buckets{job="bucketlog-nodes"}', values: '0+0x39 2+0x40'}
    alert_rule_test:
      - {eval_time: 39m, alertname: BucketlogBucketStuck}
      - eval_time: 79m
        alertname: BucketlogBucketStuck
        exp_alerts:
          - exp_labels: {job: bucketlog-nodes, severity: critical}
            exp_annotations:
              summary: A bucket makes no progress. The /health page names it.
  - interval: 1m
    input_series:
      - {series: 'bucketlog_disk_available_bytes{job="bucketlog-nodes"}', values: '1000000000000+0x39 1000000000000-2000000000x40'}
    alert_rule_test:
      - {eval_time: 39m, alertname: BucketlogDiskFilling}
      - eval_time: 79m
        alertname: BucketlogDiskFilling
        exp_alerts:
          - exp_labels: {job: bucketlog-nodes, severity: warning}
            exp_annotations:
              summary: At this rate the disks are full within two days. Add a disk, or lower the offered capacity.
  - interval: 1m
    input_series:
      - {series: 'bucketlog_damaged_entries_total{job="bucketlog-nodes"}', values: '3+0x39 4+0x40'}
    alert_rule_test:
      - {eval_time: 39m, alertname: BucketlogDataDamaged}
      - eval_time: 79m
        alertname: BucketlogDataDamaged
        exp_alerts:
          - exp_labels: {job: bucketlog-nodes, severity: warning}
            exp_annotations:
              summary: A disk has returned wrong data. Peers repair the entries; replace the disk.
  - interval: 1m
    input_series:
      - {series: 'bucketlog_ledger_rounds_total{job="bucketlog-nodes"}', values: '0+10x39 400+500x40'}
      - {series: 'bucketlog_proposed_rounds_total{job="bucketlog-nodes"}', values: '0+1000x39 40000+1000x40'}
    alert_rule_test:
      - {eval_time: 39m, alertname: BucketlogRoundsDecidedByLedger}
      - eval_time: 79m
        alertname: BucketlogRoundsDecidedByLedger
        exp_alerts:
          - exp_labels: {job: bucketlog-nodes, severity: warning}
            exp_annotations:
              summary: A peer is slow or down, so writes are slower and this provider pays decision fees.
  - interval: 1m
    input_series:
      - {series: 'bucketlog_verdicts_total{job="bucketlog-nodes"}', values: '1+0x39 2+0x40'}
    alert_rule_test:
      - {eval_time: 39m, alertname: BucketlogVerdictIssued}
      - eval_time: 79m
        alertname: BucketlogVerdictIssued
        exp_alerts:
          - exp_labels: {job: bucketlog-nodes, severity: critical}
            exp_annotations:
              summary: The ledger has issued a verdict against the provider. Run `bucketlog provider status`.
  - interval: 1m
    input_series:
      - {series: 'bucketlog_is_avoided{job="bucketlog-nodes"}', values: '0+0x39 1+0x40'}
      - {series: 'bucketlog_is_evicted{job="bucketlog-nodes"}', values: '0+0x39 0+0x40'}
    alert_rule_test:
      - {eval_time: 39m, alertname: BucketlogProviderAvoided}
      - eval_time: 79m
        alertname: BucketlogProviderAvoided
        exp_alerts:
          - exp_labels: {job: bucketlog-nodes, severity: critical}
            exp_annotations:
              summary: The provider gets no new buckets, and loses customers, because of its track record.
  - interval: 1m
    input_series:
      - {series: 'bucketlog_is_deprioritized{job="bucketlog-nodes"}', values: '0+0x39 1+0x40'}
    alert_rule_test:
      - {eval_time: 39m, alertname: BucketlogProviderDeprioritized}
      - eval_time: 79m
        alertname: BucketlogProviderDeprioritized
        exp_alerts:
          - exp_labels: {job: bucketlog-nodes, severity: warning}
            exp_annotations:
              summary: The provider misses rounds. Check its disk latency, its CPU and its network.
  - interval: 1m
    input_series:
      - {series: 'bucketlog_stake_credits{job="bucketlog-nodes"}', values: '1000+0x39 990+0x40'}
      - {series: 'bucketlog_min_stake_credits{job="bucketlog-nodes"}', values: '1000+0x39 1000+0x40'}
    alert_rule_test:
      - {eval_time: 39m, alertname: BucketlogStakeTooLow}
      - eval_time: 79m
        alertname: BucketlogStakeTooLow
        exp_alerts:
          - exp_labels: {job: bucketlog-nodes, severity: warning}
            exp_annotations:
              summary: The stake is below the minimum, so the provider gets no new buckets.
  - interval: 1m
    input_series:
      - {series: 'bucketlog_reserved_bytes{job="bucketlog-nodes"}', values: '900+0x39 901+0x40'}
      - {series: 'bucketlog_capacity_bytes{job="bucketlog-nodes"}', values: '1000+0x39 1000+0x40'}
    alert_rule_test:
      - {eval_time: 39m, alertname: BucketlogCapacityReserved}
      - eval_time: 79m
        alertname: BucketlogCapacityReserved
        exp_alerts:
          - exp_labels: {job: bucketlog-nodes, severity: warning}
            exp_annotations:
              summary: Over 90% of the offered capacity is reserved.
  - interval: 1m
    input_series:
      - {series: 'bucketlog_ledger_untrusted_step_ms{job="bucketlog-nodes"}', values: '0+0x9 864000000+0x10'}
    alert_rule_test:
      - {eval_time: 9m, alertname: BucketlogLedgerClocksAhead}
      - eval_time: 19m
        alertname: BucketlogLedgerClocksAhead
        exp_alerts:
          - exp_labels: {job: bucketlog-nodes, severity: critical}
            exp_annotations:
              summary: Most ledger clocks are far ahead of ledger time. If they are wrong, correct them before escrows pay for that time.
  - interval: 1m
    input_series:
      - {series: 'bucketlog_ledger_is_voter{job="bucketlog-nodes"}', values: '1+0x39 0+0x40'}
    alert_rule_test:
      - {eval_time: 39m, alertname: BucketlogLedgerNodeNotVoting}
      - eval_time: 79m
        alertname: BucketlogLedgerNodeNotVoting
        exp_alerts:
          - exp_labels: {job: bucketlog-nodes, severity: warning}
            exp_annotations:
              summary: The ledger node does not vote, so the ledger has less redundancy.
  - interval: 1m
    input_series:
      - {series: 'bucketlog_account_failed_jobs{job="bucketlog-nodes"}', values: '0+0x39 1+0x40'}
    alert_rule_test:
      - {eval_time: 39m, alertname: BucketlogAccountJobFailing}
      - eval_time: 79m
        alertname: BucketlogAccountJobFailing
        exp_alerts:
          - exp_labels: {job: bucketlog-nodes, severity: critical}
            exp_annotations:
              summary: A job of `account run` keeps failing, so buckets may lapse. The /health page names the cause.
  - interval: 1m
    input_series:
      - {series: 'bucketlog_account_balance_credits{job="bucketlog-nodes"}', values: '700+0x39 699+0x40'}
      - {series: 'bucketlog_account_daily_budget_credits{job="bucketlog-nodes"}', values: '100+0x39 100+0x40'}
    alert_rule_test:
      - {eval_time: 39m, alertname: BucketlogAccountBalanceLow}
      - eval_time: 79m
        alertname: BucketlogAccountBalanceLow
        exp_alerts:
          - exp_labels: {job: bucketlog-nodes, severity: warning}
            exp_annotations:
              summary: The balance covers under 7 days of the budget.
  - interval: 1m
    input_series:
      - {series: 'bucketlog_save_latency_seconds_bucket{job="bucketlog-nodes", le="1.0"}', values: '0+1000x39 39980+980x40'}
      - {series: 'bucketlog_save_latency_seconds_bucket{job="bucketlog-nodes", le="2.5"}', values: '0+1000x80'}
      - {series: 'bucketlog_save_latency_seconds_bucket{job="bucketlog-nodes", le="+Inf"}', values: '0+1000x80'}
    alert_rule_test:
      - {eval_time: 39m, alertname: BucketlogSavesSlow}
      - eval_time: 79m
        alertname: BucketlogSavesSlow
        exp_alerts:
          - exp_labels: {job: bucketlog-nodes, severity: warning}
            exp_annotations:
              summary: Over 1% of the saves take more than a second. The /health page names a limit that the provider has reached.
  - interval: 1m
    input_series:
      - {series: 'bucketlog_journal_disk_available_bytes{job="bucketlog-nodes"}', values: '1000000000000+0x39 1073741824+0x40'}
    alert_rule_test:
      - {eval_time: 39m, alertname: BucketlogJournalDiskLow}
      - eval_time: 79m
        alertname: BucketlogJournalDiskLow
        exp_alerts:
          - exp_labels: {job: bucketlog-nodes, severity: critical}
            exp_annotations:
              summary: data_directory has less than twice the default min_free_bytes. Free space before the provider refuses writes.
  - interval: 1m
    input_series:
      - {series: 'bucketlog_failed_disks{job="bucketlog-nodes"}', values: '0+0x39 1+0x40'}
    alert_rule_test:
      - {eval_time: 39m, alertname: BucketlogDiskFailed}
      - eval_time: 79m
        alertname: BucketlogDiskFailed
        exp_alerts:
          - exp_labels: {job: bucketlog-nodes, severity: critical}
            exp_annotations:
              summary: A disk fails or does not answer. Check its mount, or replace it.
  - interval: 1m
    input_series:
      - {series: 'bucketlog_bulk_disk_errors_total{job="bucketlog-nodes"}', values: '0+0x39 1+1x40'}
    alert_rule_test:
      - {eval_time: 39m, alertname: BucketlogBulkDiskErrors}
      - eval_time: 79m
        alertname: BucketlogBulkDiskErrors
        exp_alerts:
          - exp_labels: {job: bucketlog-nodes, severity: warning}
            exp_annotations:
              summary: A bulk disk has failed a read or a write. Replace it if that continues.
  - interval: 1m
    input_series:
      - {series: 'bucketlog_damaged_ranges{job="bucketlog-nodes"}', values: '0+0x39 1+0x40'}
    alert_rule_test:
      - {eval_time: 39m, alertname: BucketlogRepairUnfinished}
      - eval_time: 79m
        alertname: BucketlogRepairUnfinished
        exp_alerts:
          - exp_labels: {job: bucketlog-nodes, severity: warning}
            exp_annotations:
              summary: A repair or a check of the journal has not finished. Keep the other primaries of its buckets running.
