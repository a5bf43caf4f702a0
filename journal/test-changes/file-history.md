# Changed tests of the file history

`renames::sync_records_a_rename_only_if_the_source_is_unambiguous` expected the removed file `d/removed` in the history of `e`, after `sync` had seen
`d/a` move to `e/a`. That is the pairing by which `rm e` destroyed a file that was never in `e`. The test now expects that version under `d/removed`.

Seed 270 of the new `shares::model` failed because its harness saved the `Attach` of an abandoned `share` six steps later, without telling the model.
The harness now drops that append.

An independent model-run check read both. The first is as strict. **The second is weaker:** the model should apply the late `Attach` instead of dropping it, and so would reach one of [the limits](../file-identity.md#limits). [It now does](restored-strength.md#second-pass).
