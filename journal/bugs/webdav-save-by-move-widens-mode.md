# Saving a file by WebDAV `PUT` and `MOVE` changes its mode from 600 to 644

Status: fixed. Rank 4. Found by an independent model-run test.

**Class** wider access.

**Trigger** Plain use. An editor saves a private file through a temporary name. A device then runs `sync`.

**Got** The local file is readable by every user of that machine.

**Expected** Mode 600, as after a plain `PUT`. WebDAV clients cannot set a mode.

**Cause** `VaultFileSystem::rename` (commands/files/webdav/file_system.rs) keeps the new file's default mode, and not that of the replaced one.

**Same mistake** By reading, `COPY` onto a file.

**Repeats** 3 of 3. The control passes.

**Fix** A file with the default mode takes the mode of the file that it replaces, and any other keeps only the permissions of group and others that both have. A client that first removes or renames the old file in a request of its own still creates a new file with mode 644. See [the design](../webdav-commits.md).

**Cost.** [The design](../webdav-commits.md#costs-and-what-remains) lists the costs.

**Test** `replacing_a_file_widens_the_mode_of_neither_file` in `tests/files/shares/conditions.rs`.
