# One conditional commit for each WebDAV request

## Problem

Independent model-run tests found 13 bugs in the modifying requests. `dav-server` treats the vault as a local disk: it checks preconditions and locks once, and then makes several calls, such as a removal and a rename.
Each call was a commit that knew nothing of those checks. Reading the library showed more: it takes a malformed `If` header for absent, panics at an unterminated one, and applies a resource tag only to its first list.

## Options

| Option | Result |
|---|---|
| Collect the library's calls in the file system object, and commit them after its response | Not built. The response is then already decided, a `PUT` cannot repeat the library's private checks after its body, and the `If` header stays wrong. |
| Own handlers for `PUT`, `MKCOL`, `DELETE`, `COPY` and `MOVE`, an own `If` parser and an own lock table | Chosen. The library keeps the reads and the XML of `LOCK` and `PROPFIND`. |
| One mutex for all commits | Not built. A long copy between buckets, or one unavailable shared folder, would block all writes. `CommitQueue` orders only overlapping trees, and no `PUT` holds it while its body arrives. |

## Changes by other devices

Replay has no rule that rejects a whole record for one outdated base, and a new rule would make 0.4 replay differently. So `Vault::commit_whole_if` uses the existing limit on a record's sequence number:
the record of a `MOVE`, a `COPY` or a `PUT` with expected contents has no effect if any other entry precedes it. If that entry has changed the file, the `PUT` gets 412.
If it has changed one of the trees, the other requests repeat their checks, up to five times, and then get 503.
If it is unrelated, the record is appended again. The fifth record of a request without a precondition has no limit, so that uploads cannot block a rename. One with a precondition gets 503.

At first every fifth record had no limit. Four clients of two servers incremented one file with `If-Match`, and 513 successes gave 499 increments. A condition on the file alone would need a new replay rule.
The strict limit alone would let a server's own requests fail each other, so a repeat first waits for the handle's running appends, for at most 30 s, and holds back new ones.
Afterwards the count was exact in three runs of 12 s on a debug build: 967 increments with two servers, 319 with one server beside seven other clients, and 229 with two servers beside those. Only the last had 503s, 10 of 885 requests.

## Costs, and what remains

- While other entries are appended, such a request can take five records and round trips in place of one, and the ineffective records use quota until the next `gc`.
- A lock that its client does not refresh now ends, and a `DELETE` of the user's own shared folder is refused.
- Another device's write that precedes the fifth record of a `MOVE` without a precondition, or the record of a directory's `DELETE`, keeps its path. The response is a 207 that lists it.
- A request with a precondition, which includes `Overwrite: F`, can get 503 for as long as another device uploads without a pause.
- The repeat of a record delays the handle's other writes by the wait for its running appends and by two to five round trips.
- A file that precedes the fifth record of a `MKCOL` is a conflict copy until the next record moves it back.
- Two buckets have no common commit. A `MOVE` between them that fails after its first record leaves the tree at both paths. A precondition on the source is checked before the copy, not at its record.
