# A partitioned bucket confirmed writes after its import, and they were dropped silently

An independent model-run test found this. A partition separated the primaries and a laptop from the ledger and a desktop. The desktop ran `import --roll-back`, and the laptop then saved a file. After the partition the laptop switched to the new bucket, which lacked the file.

**Cause.** An import that reaches no majority fences the bucket only on the ledger, and primaries save without the ledger. Nothing compared the two buckets when a device switched.

**Options.**

| Option | Outcome |
|---|---|
| A lease from the ledger, without which primaries refuse writes | Rejected on paper. Every bucket would stop in a ledger outage, which the guarantees exclude. |
| The import waits for the primaries | Impossible: it cannot tell lost primaries from partitioned ones, and a restore exists for the lost ones. |
| Copy everything that the import left out | Rejected: it undoes `--roll-back`. |
| **Each device copies its own writes that follow the ledger's fence** | Chosen. A write has one writer, so it is copied once, and that device can convert the fence's time to its own clock. |

**Fix.** `copy_late_writes` runs before a profile leaves a bucket. If the old log has no fence, it applies the device's later changes to the current vault, and likewise in each of the owner's shared folders. They replace only contents that the path had in the old bucket, and otherwise cause a conflict copy.
If the copy fails, or the device has appended a raw entry, whose sequence number cannot be kept, the profile stays and the command names the writes. If the old bucket does not answer, the cached catalog still shows the device's files.
The first version took raw entries for file entries, because both have the same envelope.

**Cost.** A switch takes one more request, and 2 to 10 s more if the old bucket is lost.

**Not fixed.** Guests and members cannot read a replaced bucket, and the sessions of the bindings do not run the check. Their late writes stay in the old bucket.

**Test.** `replacement::late_writes::device_keeps_the_writes_that_a_partitioned_bucket_saved_after_its_import`.
