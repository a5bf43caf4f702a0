# A listing failed offline after another process's upload

An independent model-run test found this. The cache was neither new nor damaged.

**Cause.** The search loaded every entry of a short tail, and packs are not cached.

**Fix.** Offline it follows the cached link instead.

**Cost.** None.

**Test.** `queue::listing_works_offline_after_another_process_has_stored_a_large_file`.
