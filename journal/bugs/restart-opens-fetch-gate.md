# A primary's restart let its peer fetch every entry

Status: fixed. Rank 2. Promises: E14, B18.

**Found by** an independent model-run test of the ledger's rules.

**Symptom.** A primary without any blob passed challenges.

**Cause.** Entries' ages existed only in memory.

**Fix.** They are saved every 6 s, and restored at the start.

**Failed attempts.** Rejected: treating unknown ages as old refuses an honest catch-up, and wall-clock times depend on
the clock.

**Cost.** Under 1 KB of journal every 6 s. Lag periods, disk losses and ledger outages still permit fetching, as do the
first 10 s after the upgrade.

**Test.** `restarted_primary_still_refuses_old_entries`.
