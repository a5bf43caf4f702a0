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

The notes web app replaces the terminal example `notes.rs`, which repeated the loop of `bucketlog-api`. Its tests went with it.

| Former test | Now, in `check_notes_app.py` or `end_to_end/api.rs` |
|---|---|
| `test_notes_sync_live_in_both_directions`, `test_notes_save_the_line_after_a_title` | `check_live_edits`, `check_import` for the removal, and `edits_reach_other_devices_with_history_and_proofs` |
| `test_notes_continue_in_an_imported_bucket`, `notes_keep_their_bases_when_the_app_selects_the_successor` | `check_import`, and `open_document_continues_after_an_import` |
| `test_notes_start_offline_and_keep_an_edit_through_a_kill` | `check_offline_restart`, and `offline_edit_is_unsaved_until_the_network_returns` |
| The script `large-file-hides-offline-notes` | `check_offline_large_file`. The script was overlooked at first. It kept passing where an old build of the example remained in `target`, and failed in a fresh checkout. |

The app now makes the notes of an ended share read-only. `check_sharing` therefore sets the removed member's late text by script, as a keystroke that precedes the
app's poll, instead of with Playwright's `fill`. An import of a vault that a company pays for now needs that company's payment first, so `check_import` sends the result of
`import --request` to the app's server. The assertions of both are unchanged. The check below predates these changes.

## Independent check

A model that wrote none of these changes compared each with its predecessor by reading. It ran no mutations.

| Test | Verdict |
|---|---|
| The five former checks | As strict or stricter. `check_full_quota` asserts the error's kind in place of its message. The comparison of the history still detects a lost or repeated offline edit. |
| Live edits, and the import | As strict. The sign-in after an import has moved to `open_document_continues_after_an_import`. |
| The offline start | Stricter for queued edits. The former test also read an already saved note after an offline start, which neither named replacement does. |

An independent model-run check read the changes of `check_sharing` and `check_import`. Both keep their assertions, but the second no longer imports without `--request`.
