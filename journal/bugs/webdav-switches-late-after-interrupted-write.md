# After an import had interrupted a PUT, its first retry failed too

An independent model-run test found it with a slow PUT to the owner's WebDAV server. It was a regression of [the early end of such an append](session-does-not-follow-import-after-partition.md).

**Cause.** The append failed as `Unavailable`, and only `BucketReplaced` made the server switch.

**Fix.** After that error the server refreshes the vault, and switches if the bucket has a successor.

**Cost.** One refresh.

**Test.** `tests/known-bugs/fixed/webdav-switches-late-after-interrupted-write.py`.
