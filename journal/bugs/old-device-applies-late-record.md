# A device on d96856e applies a record that upgraded devices reject

Status: fixed. Rank 2. Promises: F4, F6.

**Found by** an independent test of the fixes of the queue, by reading. It was then reproduced with a proxy that
delays the record.

**Symptom.** A provider saves a record after its successor, or a `put` names a pack that `gc` has just closed. The old
device applies the record, or its other writes. Its `gc` then makes that the state of all devices, with the later edit
as a conflict copy.

**Cause.** That release ignores commit IDs, and the record is sent before anyone knows that it will be late.

**Fix in 0.3.** Partial. d96856e ignores the parts that a record lists at or above its own sequence number, and skips a record
with any other entry as a part. Listing a future entry therefore makes a record expire in both releases. Every commit
expires, at least 32 entries after the last one that its writer has seen. If its outcome stays unknown, the editor's next
commit first pads the log to there (`files/expiry.rs`). A pass also replays the log after its upload, so it sends no
record that names a pack which was closed by then.

The first version left three cases, which are now fixed. Padding needed 256 KiB of quota, and now one byte per entry. A
repeated record, or a ninth one in flight, had no expiry; now the limit grows with the load. The note of a pending record
was an unsynced file in the cache, and is now synced, outside the cache and also in memory.

It stayed open in these cases:

- `gc` closes a pack while the record that names it is in flight. The old device applies the record's other changes, as
  it does among devices of its own release. It skips only a record that does not decode, and no entry can be listed as a
  part so that the record decodes until a closure. The collector could pad the log first, but knows neither the limit nor
  whether another record was sent meanwhile.
- The successor's process has no note of the record: the local disk refused it, or another process sends the same
  queued edit after the successor has looked. Both are by reading.

**Failed attempts.** Rejected by reading:

- Expiry at the first unseen entry, on every attempt. That covers all cases, but a commit never succeeds beside a
  steady writer. Also, d96856e reports a lost record and refuses `gc` if the listed entry is deleted, which any save
  during a `gc` could then cause.
- Sending the same entry again, which the log holds only once. That stores edits that the user has since undone or
  discarded, possibly under a revoked key.
- A guard that stops that release in every bucket that an upgraded device has written, which ends all mixed use.

**Cost.** 16 bytes and one sync of a local directory per commit. After an interruption, 33 or more entries of one byte,
which are never deleted. A record that is overtaken beyond its limit is sent again. If the entry at which a record expired
is deleted before the record, d96856e warns and refuses `gc` until an upgraded device has run it. If another key wrote
that entry, its `gc` leaves the expired record stored. Both are by reading.

**Since 0.4.** Nodes [refuse the programs of earlier releases](../release-refusal.md), so no device ignores commit IDs. Writers set no expiry, pad no log
and keep no notes; see [old-file-programs.md](../old-file-programs.md).

**Test.** The tests of `late_records`.
