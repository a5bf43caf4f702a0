# Prometheus alert rules. The names of the scrape jobs must start with "bucketlog-". docs/operator-guide.md explains the setup.
groups:
  - name: bucketlog
    rules:
      - alert: BucketlogNodeDown
        expr: up{job=~"bucketlog-.*"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The node does not answer. Start it; after 30 minutes the ledger moves the buckets of a provider.
      - alert: BucketlogLedgerUnreachable
        expr: bucketlog_ledger_feed_current == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The provider cannot reach the ledger, and will count as offline.
      - alert: BucketlogProviderUnreachable
        expr: bucketlog_is_unreachable == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No peer can connect to the provider. Check its public address and its firewall.
      - alert: BucketlogBucketStuck
        expr: bucketlog_stuck_buckets > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: A bucket makes no progress. The /health page names it.
      - alert: BucketlogDiskFilling
        expr: predict_linear(bucketlog_disk_available_bytes[1h], 2 * 86400) < 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: At this rate the disks are full within two days. Add a disk, or lower the offered capacity.
      - alert: BucketlogJournalDiskLow
        expr: bucketlog_journal_disk_available_bytes < 2 * 2^30
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: data_directory has less than twice the default min_free_bytes. Free space before the provider refuses writes.
      - alert: BucketlogDiskFailed
        expr: bucketlog_failed_disks > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: A disk fails or does not answer. Check its mount, or replace it.
      - alert: BucketlogBulkDiskErrors
        expr: increase(bucketlog_bulk_disk_errors_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: A bulk disk has failed a read or a write. Replace it if that continues.
      - alert: BucketlogRepairUnfinished
        expr: bucketlog_damaged_ranges > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: A repair or a check of the journal has not finished. Keep the other primaries of its buckets running.
      - alert: BucketlogDataDamaged
        expr: increase(bucketlog_damaged_entries_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: A disk has returned wrong data. Peers repair the entries; replace the disk.
      - alert: BucketlogRoundsDecidedByLedger
        expr: rate(bucketlog_ledger_rounds_total[5m]) > 0.1 * rate(bucketlog_proposed_rounds_total[5m])
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: A peer is slow or down, so writes are slower and this provider pays decision fees.
      - alert: BucketlogSavesSlow
        expr: histogram_quantile(0.99, rate(bucketlog_save_latency_seconds_bucket[5m])) > 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Over 1% of the saves take more than a second. The /health page names a limit that the provider has reached.
      - alert: BucketlogVerdictIssued
        expr: increase(bucketlog_verdicts_total[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: The ledger has issued a verdict against the provider. Run `bucketlog provider status`.
      - alert: BucketlogProviderAvoided
        expr: bucketlog_is_avoided + bucketlog_is_evicted > 0
        labels: {severity: critical}
        annotations:
          summary: The provider gets no new buckets, and loses customers, because of its track record.
      - alert: BucketlogProviderDeprioritized
        expr: bucketlog_is_deprioritized == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The provider misses rounds. Check its disk latency, its CPU and its network.
      - alert: BucketlogStakeTooLow
        expr: bucketlog_stake_credits < bucketlog_min_stake_credits
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The stake is below the minimum, so the provider gets no new buckets.
      - alert: BucketlogCapacityReserved
        expr: bucketlog_reserved_bytes > 0.9 * (bucketlog_capacity_bytes > 0)
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Over 90% of the offered capacity is reserved.
      - alert: BucketlogLedgerNodeNotVoting
        expr: bucketlog_ledger_is_voter == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The ledger node does not vote, so the ledger has less redundancy.
      - alert: BucketlogLedgerClocksAhead
        expr: bucketlog_ledger_untrusted_step_ms > 0
        labels: {severity: critical}
        annotations:
          summary: Most ledger clocks are far ahead of ledger time. If they are wrong, correct them before escrows pay for that time.
      - alert: BucketlogAccountJobFailing
        expr: bucketlog_account_failed_jobs > 0
        for: 30m
        labels: {severity: critical}
        annotations:
          summary: A job of `account run` keeps failing, so buckets may lapse. The /health page names the cause.
      - alert: BucketlogAccountBalanceLow
        expr: bucketlog_account_balance_credits < 7 * bucketlog_account_daily_budget_credits
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The balance covers under 7 days of the budget.
