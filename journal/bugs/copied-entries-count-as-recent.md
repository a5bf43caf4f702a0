# A primary passed audits by fetching entries that its peer took for recent

Status: fixed. Rank 2. Promises: B10, B18.

**Found by** reading the rules of fetches.

**Symptom.** For 10 s after its recovery from a disk loss, a primary supplied any entry of the active epoch without a permission and without counting the fetch.
A primary that kept no blob also passed `audit` for any entry of the last 10 s.

**Cause.** An entry's age was the time since the supplier had stored it, and fetches of recent entries were not recorded.

**Fix.** A provider records what it copies, and neither that nor what it stored before its start is recent. Every fetch is counted. An audit that sees one
[repeats itself under a possession claim](../conclusive-audits.md), once the entries are no longer recent.

**Test.** `primary_that_has_recovered_its_disk_refuses_the_entries_that_it_copied` and `primary_that_fetches_a_recent_blob_on_demand_fails`.
