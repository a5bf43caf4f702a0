# Deleting the vault's support for old programs

**Problem.** Release 0.3 shared buckets and profiles with running programs of 0.1 and 0.2. That cost every commit a directory sync and a possible repetition,
and still left [a wrong answer](bugs/old-device-applies-late-record.md). Nodes now [refuse those programs](release-refusal.md).

| Deleted | It served | What stays for stored data |
|---|---|---|
| Expiry of commits, padding, notes of pending records | 0.2 ignored commit IDs. | Replay skips an expired record and padding. |
| A replay between an upload and its record | 0.2 applied the other writes of a rejected record. | Nothing |
| No inline file in a record of over 64 changes | 0.2 could not read it. | Nothing |
| Parts one byte shorter than a pack, and keeping the full ones in `gc --unfinished` | 0.2 did not repeat a record whose part was closed. | Both lengths decode. |
| Directories in place of the sync states of 0.2 | 0.2 took a directory without a state for a copy. | The migration of those states, which ignores such directories |

**One profile version.** An old program can still work offline on a profile, or reach an old network, and would then act on outdated state. The options:

| Option | Result |
|---|---|
| A new file `version` | No released program reads it. |
| A header in `recovery-phrase` | Every release would fail, but the file is the only copy of the keys and is written once. |
| A field in `bucket.json` (chosen) | Every release rejects an unknown field, and names it in its error. |

`Profile::create_state_directory` adds the field, since every user of the state calls that. It does so for all networks, because they share `trees/`.

**Kept.** The guard in front of each header (85 bytes), the encoding of commit IDs as empty ranges, and the auditors in a key share began as constraints for old
readers. They are now the stored format. Changing them would add a second encoding beside a decoder that has to stay.

**Expiry had one side effect.** It also stopped a late record after a snapshot without the edit table. Only 0.2 writes those, or a granted writer that
could as well write the old contents itself.
