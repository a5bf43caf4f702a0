# `share` needs the user's credits if the manager has renewed the vault

Status: open. Rank 4. Found by an independent model-run test.

- **Symptom:** If the manager, and not the payer, has renewed the vault, `share` exits 1 with "has 0 credits". Regression against 0.4. `import` fails likewise in both releases.
- **Cause:** `prepare_share_bucket` (client/src/market/derived_bucket.rs) charges the user for `get_inherited_term_ms`, which includes the manager's payments.
- **Repeats:** 3 of 3.

**Test** `tests/known-bugs/4-market/share-needs-user-credits-if-manager-renews.py`, an expected failure.
