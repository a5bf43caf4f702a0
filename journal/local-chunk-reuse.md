# Downloads that reuse local chunks

## Problem

One device renamed a directory of 20 MB, and then changed 6 bytes of a 20 MB file. It uploaded only the changed chunk, but a second device downloaded 20 MB each time.

## Options

A pass removes local files before it downloads, because that frees their names and their space. So the source of a renamed file is gone when its chunks are needed.

| Option | Result |
|---|---|
| Rename the local file | Not built. It copies nothing, but needs a new intent with its own recovery after a power loss, and does not help an edit. |
| Remove after the downloads | Not built. The rename of a directory would need its size in free space, and a change of letter case would fail where names ignore case. |
| Keep the removed files open | Not built. A directory can have more files than a process has descriptors. |
| Hard-link each needed file into the staging directory, and copy chunks from there or from any other hashed file | Chosen. Each link is removed after its last use, and the staging directory's existing cleanup covers a crash. |

Every copied chunk is hashed again, and is downloaded if it differs or cannot be read. A file system without hard links therefore downloads a renamed file as before.

## Result

Bytes that the servers' link sent to the second device, with TLS and packet headers, in two runs: 6,338 and 6,480 after the rename, and 1,057,745 and 1,057,384 after the edit.

A range of 1 MiB of a 200 MB file took 2.10 MB, and 2.14 MB on a new device. A chunk has 4,096 bytes less than 1 MiB, so 0.4% of the offsets touch three chunks. One such range took 3,152,100 bytes,
which is 0.2% over the target of 3 MiB. Only a smaller unit of encryption and proof would lower that.

## What failed

A scripted simulation showed that a conflict copy, whose contents the device still had under the original name, was now installed in an earlier batch than its original. No result was wrong, but
the script's state, in which the directory is empty between two renames, no longer occurred. A file of one chunk that the pass replaces is now no source, which keeps the single batch.
