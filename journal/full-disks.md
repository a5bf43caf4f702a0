# What a nearly full provider stores and announces

## Problem

Three bugs had one cause: each path to the disk had its own test of the free space, and peers knew none of them.

| Path | Former test | Result |
|---|---|---|
| A peer's vote, on which an early receipt depends | None | [Receipts lapsed.](bugs/receipts-lapse-beside-full-disks.md) |
| A catch-up | `min_free_bytes`, although votes went on to half of the reserve | [A provider stayed behind, and never reached its deletions.](bugs/full-provider-applies-no-deletions.md) |
| A decided proposal, and a fetched range | None | [The disk filled to its last byte.](bugs/full-data-directory-never-spills.md) |
| A proposal | A flag of the last check, whatever its size | The same |

## Design

The store answers whether a number of bytes fits. It subtracts the records since its last check and the unflushed index. `bucket/disk_space.rs` asks it before each proposal and range.

Each link carries a notice of its sender's space, when that changes. It is `Low` below `min_free_bytes`, and `Full` once the provider votes only for deletions. An early receipt needs a quorum that is not low, so the
reserve between both states honors the earlier ones. A blob needs a quorum that is not full.

| Option for receipts | Outcome |
|---|---|
| An early receipt needs a recent vote for a blob | Not built. An idle network would issue none, and a disk can fill after that vote. |
| Small proposals may use the deletion reserve | Not built. They would use it up, and then lapse as before. |
| **Peers announce their space** | Chosen. It adds a notice to version 3 of the links. |

An active primary now catches up for as long as it votes. Beyond that it copies a bucket only if the bucket's live bytes have fallen below those of its own copy, or [if a round needs its vote](bugs/full-primary-that-missed-a-write-blocks-repair.md).

**A wrong guess.** The first version started such a copy only if an upper bound of its size fit the reserve. It passed in the simulator, and failed on a real disk of 200 MiB: the user had deleted what the provider had
missed, which the checkpoints do not show. A copy may now try with the first half of the deletion reserve, and only the second half needs the bound.
That still failed after many separate `rm`s, whose first ones started a copy of blobs that were not deleted yet. So the second half also takes a fetched range that either [fits with all later ones](bugs/lagging-full-provider-never-frees-deleted-blobs.md), or fits and is
at least 15/16 deleted. A range that is refused costs its download of up to 2 MiB, and is fetched again only after a further deletion, or after the bucket has left memory.

## Limits

- A receipt still lapses if two disks lose their whole reserve before their notices arrive, which takes up to 2 s on an idle link. Another program can cause that. Peers of 0.4 announce nothing.
- A bucket that has grown since the provider filled, or whose missed live blobs exceed the reserve, keeps its deleted blobs there until other space is freed. The log is copied in order.
- A catch-up takes a provider down to half of its reserve, where it used to stay behind with more.
- A provider below its deletion reserve no longer helps to finish a decided or contested round.
- Compaction needs space for what a segment keeps. If that exceeds the free space in every segment, deletions free nothing, and [use up their reserve](bugs/rewrite-and-compaction-overrun-reserve.md).
- An index that outgrows `data_directory` still stops its provider's writes.
