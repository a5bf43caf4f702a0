# A salvage reported concurrent writes as lost

An independent model-run test found this. With one silent primary and continuing appends, every salvage failed with `MissingEntries`.

**Cause.** It read the copies' checkpoints, waited for the silent primary, and only then read the known checkpoint, the ledger and the proposals.

**Fix.** `Copies::read_log_end` reads that evidence first and the checkpoints last. The import's check of a bucket without a majority and `is_known_empty` use it too.

**Cost.** A salvage sends one more request to each copy. That was not measured.

**Test.** `salvage::salvage_beside_appends_and_a_silent_primary_has_every_earlier_write_and_reports_no_loss`.
