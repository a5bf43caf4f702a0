# Saving a file by WebDAV `PUT` and `MOVE` changes its mode from 600 to 644

Status: open. Rank 4. Found by an independent model-run test.

**Class** wider access.

**Trigger** Plain use. An editor saves a private file through a temporary name. A device then runs `sync`.

**Got** The local file is readable by every user of that machine.

**Expected** Mode 600, as after a plain `PUT`. WebDAV clients cannot set a mode.

**Cause** `VaultFileSystem::rename` (commands/files/webdav/file_system.rs) keeps the new file's default mode, and not that of the replaced one.

**Same mistake** By reading, `COPY` onto a file.

**Repeats** 3 of 3. The control passes.

**Test** `tests/known-bugs/4-webdav/webdav-save-by-move-widens-mode.py`, an expected failure.
