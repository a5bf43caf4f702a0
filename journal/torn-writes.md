# Telling a torn write from damage

## Problem

Dropping a damaged record as a torn tail forgets a vote, which can fork a bucket. Reporting a torn tail as damage is
safe but expensive: after a power loss on all three primaries, each would wait to recover from the other two.

## Options

1. **Stop at the first invalid record.** One flipped bit silently drops everything after it. Rejected.
2. **Call it damage if any valid record follows.** A disk may persist the sectors of one write in any order, so ordinary
   power losses would be damage. Rejected.
3. **Store the durable position in a second file.** It needs a second write per sync, or it lags. Rejected.
4. **Frame batches.** Chosen. A batch is written only after the previous one is durable, and ends with a commit record
   that names its start. Invalid bytes before any trace of a later batch are damage. In the last batch they are a torn
   write only if they include a sector of zeros or no commit record follows, which a flipped bit does not cause. An empty
   batch follows after 500 ms and at shutdown, so the last batch with records is rarely the last.

Options 1 to 3 were rejected by argument, not built.

What remains ambiguous is a zeroed sector in the last batch, together with a crash within 500 ms of it. The boot history
covers that: a peer shows a signature whose position is beyond the recovered end. A disk that leaves garbage in the
middle of a torn batch is reported as lost state, which is the safe side.

Scanning for the next header after damage passes through blobs, which clients choose. The header's 64-bit checksum is
seeded with a per-disk secret and the position, so a blob cannot imitate a record.

An update repeats its entries' IDs and lengths, 48 bytes each with the location. The MMR and the duplicate check thus
survive a damaged blob, and such damage needs one entry from a peer, not a new incarnation.

## Evidence

200 seeds of random operations with 6 restarts each, 80% of them power losses that keep a random subset of the unsynced
sectors, always recovered a prefix with every durable update and never reported lost state. 780 random bit flips in
segments and 780 in index files gave no wrong answer.
