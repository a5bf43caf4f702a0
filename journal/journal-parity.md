# Parity for the records that have no footer yet

## Problem

A record gets its [footer](footers.md) after 5 s to 10 minutes. Until then it had no second copy: one zeroed sector stopped the provider, rebuilt its index, and usually marked every bucket as having lost state. The 1,000 trials of
S2 wrote all footers first, so they did not show it.

## Options

| Option | Outcome |
|---|---|
| Keep those records in memory until their footer is written | Rejected by arithmetic. Ten minutes of 2,000 writes a second are 1.4 GB, and damage to a stopped provider is not covered. |
| Always write footers after 5 s | Rejected. It shortens the gap without closing it, and adds a fifth to a journal of small entries. |
| Continue from the intact index | Rejected by reading. The latest checkpoint's signatures would be gone, and a later rebuild would still lose the state. |
| Parity in the commit records | Rejected by reading. A batch cannot protect the block with its own commit record, and a second record after it would look like proof that the batch was durable. |
| **A parity file beside each segment** | Chosen. The journal's format and its rules for torn writes stay as they are. |

The sync thread XORs each durable batch into one block for every 256 KiB, after it has reported the sync. It writes those blocks to the page cache twice a second, and syncs them only at a shutdown. That adds 1.6% to the bytes written, and the
file is deleted once its segment has all footers. The CPU cost is one XOR and one XXH3 of each byte, which was not measured by itself.

A stripe's checksum is the XOR of its blocks' hashes, so testing a candidate takes two hashes. A block is written back only if that checksum confirms it, and only if it overlaps the record that failed. Stale or foreign parity therefore changes nothing.

## Result

`STORE_TEST_SEEDS=1000 cargo test -p bucketlog-store without_a_footer` damages one sector of the newest segments on simulated disks: while running, after a shutdown or a kill, and with the index deleted too. In 30% of the trials its reads fail with `EIO`.
No trial stopped the store or lost state, and each entry that peers supplied was in the sector.

**A wrong guess.** The first version covered only segments as they were written. Seed 0 then hit a segment that compaction had rewritten before its footers were due. Compaction now writes the parity of such a file too.

## What remains

- Two damaged blocks of one stripe are still a loss, as is damage to the last half second before a kill, or to what the kernel had not written back before a power loss.
- The tests of lost records now delete the parity, since it would repair their damage.
