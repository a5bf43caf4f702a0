# Replaced tests of the browser

`check_vault.py` drove two test-only wasm classes through a relay written in Python. `check_package.py` replaces it, and drives the npm package through
`bucketlog relay`. A TCP proxy in front of each relay injects the network faults. Each check now has its own cluster.

| Former check | Now | Difference |
|---|---|---|
| `check_full_quota` | The same name | It also saves a later edit of the same editor. |
| `check_notes`, `check_session` | `check_notes`, and `check_offline_edits` for the edit during an outage | It also rejects an altered proof. |
| `check_large_file` | The same name | Streams instead of whole files. It adds failed uploads and the export. |
| `check_silent_ledger_connection` | The same name | An `AbortSignal` cancels the call. |
| `check_offline_edits` | The same name | The provider is killed instead of stopped. The package does not return the number of flushed edits, so the check waits until both tabs show all 20 as saved. The history is compared as before. |
