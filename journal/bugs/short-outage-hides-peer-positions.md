# A short ledger outage posts no peer's position

Status: fixed. Rank 1. Found by an independent model-run test on real processes.

**Symptom.** A write is saved in a ledger outage of 5 s, in which B and C stop. A anchors it, runs for 10 s and stops. The ledger confirms the backups of B and C, and [another write replaces it](two-backups-replace-saved-write.md).

**Cause.** Only a failed anchor started the scan for absent peers' positions, and a submission retries for 10 s.

**Fix.** An anchor or heartbeat that takes longer than its interval of 1 s counts like a failed one. An outage that delays none by that much is still the case without an outage, which stays open.

**Cost.** A provider with an absent peer also scans its buckets while its disk or the ledger is that slow. The scans run one at a time and 2 s apart. Their load was not measured.

**Test.** `ledger_gets_the_position_of_a_stopped_peer_after_an_outage_in_which_no_anchor_fails` failed without the fix.
