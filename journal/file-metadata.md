# Finding file metadata in a log of contents

## Problem

A new device must list 100,000 files without downloading their contents. Contents and metadata share one log, a range
read returns whole blobs, and several devices append at once with no compare-and-swap. The same gap made `grant` read the
whole log in search of the last policy.

## Options

| Option | Result |
|---|---|
| A second bucket for metadata | Rejected without building: migration, export, quota and policy would have to cover two buckets together, and a deletion could not be ordered against a write. |
| Header-only or filtered range reads | Rejected without building: it changes the RPC, the proofs, the store and the archive, and the provider's work still grows with the number of packs. |
| Each entry points to the previous record | Wrong: an uploader's pointer skips a record that another device appended meanwhile. |
| Each entry lists the last 64 metadata entries *of a stated range* | Chosen. A reader reads what no range covers, so concurrency costs extra reads and never a missed record. |

An uploader extends its range across its own saved packs, so the last pack's link lags only by the packs in flight. In a
test, a device that opened an upload interrupted after 120 packs read less than 64 MiB. Policies and deletions count as
metadata, which gives `grant` its policy and tells every device about deleted packs.

With 100,000 files of 4 KiB, a recovered profile ran `ls` in 0.35 s and cached 7.2 MB, against 391 MiB of contents. The
second `ls` took 0.43 s: the cache holds encrypted entries and every command replays them, so it saves the download only.
There are no snapshots. Replay time and memory grow with the number of versions ever written.

## Conflicts

Replay resolves them, so they need no clock and no extra round trip. The first design let the earlier write keep the name.
Then `put` followed by `get` could return another device's contents, so the later write takes the name instead.

For `put`, the base was first the head at the command's start. That silently replaces an edit which the user has never
seen. The cached head is no better, because `ls` advances it. The base is now a version that the profile wrote or
downloaded. The cost is a conflict copy when a recovered profile overwrites a file without reading it first.

## Revocation

A policy entry stops only honest providers. Rotating inside `revoke` would leave the old key in use after a crash between
the two appends, or after a revocation through the SDK. Instead every writer compares the key's holders with the policy
before it writes. Links stay under a fixed key, because a device needs them to find its new key.

`append` blobs are not covered: in a bucket without files there are no links, so finding the key would read the whole log.
