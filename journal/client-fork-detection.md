# Keeping a newer checkpoint from masking a fork

## Problem

A client that keeps only its highest checkpoint forgets the previous one whenever a write is saved. If two primaries forked
the log in between, every later read would extend the forked checkpoint, and the client's earlier write would be gone
unnoticed.

## Options

None of these was measured; the choice rests on their message counts.

| Option | Cost |
|---|---|
| Fetch a consistency proof before reporting each write | One more round trip per write |
| Derive the previous root from the entry's own path | None, but it works only if the entry directly follows the known checkpoint |
| The same, and otherwise keep both checkpoints until a read links them | One read per 16 interleaved rounds. Chosen. |

The left siblings on the path of entry `n` are the peaks of the tree of size `n`, so a single writer never needs a read.

## What did not work on paper

The read request first had one `known_size`, and a provider proves it against its latest checkpoint. Linking checkpoints A
and B then takes two reads, which on a busy bucket return two different checkpoints: the client has again two that are not
linked. So a read takes up to 32 known sizes, and one answer links them all.

The store applies the same "insert a checkpoint that extends these prefixes" operation to the stored set under a file lock,
instead of overwriting it, so processes that share a profile do not drop each other's checkpoints.

## A wrong answer found by the history checker

On a busy bucket, `read_latest` learned a size, read the last entry, and returned it with the second answer's checkpoint,
which had grown meanwhile. The checker reported 100 of 8,468 reads whose "latest" entry was not the last of its checkpoint.
It now returns the checkpoint whose last entry it read.
