# Fault injection on real processes

## Problem

SIGKILL keeps the page cache, so it cannot show a missing fsync. Power loss has to discard unsynced writes in the journal,
the provider's index and the ledger's database, which three different pieces of code write. Clock, network and full-disk
faults have to reach both kinds of node. All of it must run unprivileged in CI, and none of it may be in the `bucketlog`
binary.

## Options

Only the last was built. The others were rejected by reasoning, without measurements.

| Option | Why not |
|---|---|
| A loop device whose backing image is copied | Needs root and a mount per node. It is the only option that also covers directory entries. |
| FUSE | Needs `/dev/fuse`, and puts a user-space round trip in every read and write. |
| The store's `FileLayer` | Covers the journal only, not fjall or the ledger. |
| `LD_PRELOAD` | The same reach as the chosen option, with a second build artifact to locate. |
| Network namespaces and `tc` | Need privileges. |
| **Defining the libc symbols in the executable** | Chosen. `bucketlog-bench` is its own node binary, so the linker binds `std` and every dependency to them. |

## Design

- **Undo log, not a write buffer.** A write goes to the real file at once, after its old bytes and length are logged.
  Reads need no interception. The log is a file, so unsynced data survives `kill` and a restart and is lost at a later
  `power_loss`, as dirty pages are.
- A sync cancels only the records that were logged before it began, so a write that races with a sync stays unsynced.
- **A relay inside the faulty node.** `bind` and `connect` are redirected to it. Only nodes that the schedule isolates or
  delays have one, so a slow provider among 60 costs the other 59 nothing. Blocked bytes are held, because dropping bytes
  from a TLS stream would only model a reset.
- **Misbehavior** rewrites the real shard's inputs and outputs through `ShardHook`. The statement tap runs after it, so the
  same check that clears honest providers must also catch the equivocator: it did in 34,851 of 50,000 buckets in
  `scenario faulty-primary`.

## What went wrong

- `rustix` makes raw system calls, so the store's first free-space check would have bypassed `fill_disk`. It now uses `nix`.
- The relay bound the public address on every `bind`. A provider that detects a rollback restarts inside its process and
  binds again, which aborted it (`--random-faults --seed 3`). `provider_recovers_from_an_old_disk_behind_a_slow_link` covers it.
- A power loss of one node usually finds little to discard, because the journal is synced right after each write: 150 s of
  random faults at 300 operations/s discarded 316 to 6,554 bytes. The power tests therefore use a closed loop, and assert
  that `discarded_bytes` is positive.

## Not covered

Directory operations count as durable at once, so a missing directory sync is not detected.
