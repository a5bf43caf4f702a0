# Serving the files to existing tools

## Problem

In a trial as a new user, restic, rclone and file managers could use the vault only through a full local copy under `sync`.

## Options

| Option | Result |
|---|---|
| An S3 gateway | Not built. File managers do not speak it, and it has no rename. |
| A FUSE mount | Not built. It needs partial writes and a write-back cache, so `close` and not the write would have to mean "saved". |
| WebDAV with `dav-server` | Chosen. Its requests are whole-file writes and range reads, as in the vault. It adds 46 crates to the lock file, most of them for parsing URLs. |

## One file system for each request

The library's interface is that of a local disk, and it looks a path up three or four times in a request. A fresh checkpoint for each lookup would cost as many round trips, and a
shared cache would serve outdated answers. So each request refreshes once, and gets its own file system object. That object also solved these mismatches, which we found by reading the library. The modifying requests have since [left the library](webdav-commits.md).

| The library | Would have caused | So |
|---|---|---|
| Flushes a `PUT` before it checks the body's length | A truncated file is saved, with status 400 | The flush checks the length. |
| Removes the destination of `MOVE /d/file` to `/d` first | The source is removed too | Such a request is refused in advance. |
| Fills a short read with zeros | Wrong contents | A short read is an error, which ends the response. |
| Tests `If-Match`, and opens the file later | A write in between is replaced silently | The object keeps its first lookup as the write's base. |
| Has no error for an outage | Status 500, or 404 for a failed lookup | The object keeps the vault's error, which selects the status. |
| Reads 16 KiB at a time | The read-ahead of up to 24 chunks ignores the end of a range | With an unlimited buffer size, each read names the rest of its range. |
| Removes a directory child by child | One record for each path | A removal sees no children, and removes the tree in one record. |

litmus warns that `DELETE /path#fragment` removes the path. The HTTP parser drops the fragment before any handler sees it.

## Measurements

rclone took 33 s to upload 1,000 small files and 11 s to download them, against under 1 s for `put` and `get`. The first guess was the fresh checkpoint of each request. But the times did not vary with the machine's load,
and `rclone serve webdav` on a local directory gave 33.4 and 11.3 s, so the client sets that rate. The server's own limit for small requests is not measured.

Sixteen clients wrote, moved and read ranges for 50 s, while one provider, two providers, the server, and a provider with a ledger node were killed in turn, and `gc` ran. Of 7,107 requests, 16 got status 503 and 15 a
failed connection. A new device then restored all 2,958 confirmed files, each under one name and with no conflict copy.
