# Steady deletions take a provider's directory past twice the live bytes

Status: open. Rank 4. Promises: D7.

**Found by** the project's measurements of disk use.

**Symptom.** With 82 MB of live blobs of 4 KiB and 1,500 replacements a second, the directory reaches 2.5 times the live bytes in 80 s. With a
`dispute_retention` of 5 s it stayed at 1.6 to 1.9 for 90 s. It then rose to 2.4 at a load average of about 90, which was not traced.

**Cause.** A deleted entry keeps about 500 bytes until it is collapsed, after 7 days. Writes also do not wait for compaction.

**Fix.** None keeps the other promises. A receipt can be disputed for 24 hours (E1), and a provider needs the entry's proof to answer (E7). Nothing
under 7 days old is collapsed (D3). So those bytes grow with the rate of deletions, whatever the live bytes are. Counting them toward the quota breaks
D1.

**Failed attempts.** None was built. [Bulk disks](../bulk-disks.md) do not help, since those bytes stay in the journal. With them and with footers in the code, the script ended at 3.05 at a load average of about 55: 155 MB of
compacted files, 67 MB of new segments and 17 MB of index. Without compaction's budget it ended at 3.24, so the budget is not the cause. Each figure is from one run, and the rise from 2.5 was not traced.

**Test.** [An expected failure](../../tests/known-bugs/4-rules/deleted-entries-exceed-disk-bound.py).
