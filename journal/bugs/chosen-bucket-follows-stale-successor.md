# Devices alternated between two buckets after the owner chose an unreachable one

Status: fixed. Rank 3. Promises: X10. A regression of the [lineage record](../import-lineage.md).

**Found by** an independent model-run test, on a network that release 0.2 had used.

**Symptom.** Release 0.2 imports bucket 0 as bucket 1, which only the log of bucket 0 says. After the upgrade, the primaries of bucket 0 are down, and the owner runs
`switch --bucket-index 0`. When they return, `append` and `head` print 64 warnings and exit 1 on all of the owner's devices, including a recovered one. If the owner has restored
bucket 0 as bucket 2 meanwhile, the devices that were on bucket 0 or 1 fail in this way. No write is lost.

**Cause.** The ledger leads from bucket 1 to bucket 0, and the log of bucket 0 leads to bucket 1. `fetch_head_and_successor` returned a logged successor without asking the ledger.

**Fix.** It asks the ledger in that case too. The ledger's successor overrides the log's. If the ledger shows a chosen bucket that still has its outdated grants, the logged
successor is void, and the owner's next command reopens the bucket. `resolve_lineage` and the fence of an import follow the same rule. A successor that only the log names
is still followed otherwise, because the ledger may have lost its commit.

**Failed attempts.** Rejected in design: breaking the cycle in the CLI, which leaves SDK applications in it; and following the ledger's chain to its end at bucket 1, which does not reopen bucket 0.

**Cost.** One ledger request when a device finds its bucket replaced, or 2 s if the ledger is down. `read` waits only 1.3 s for that check, so it then uses the log's successor.

**Test.** Three tests of `version_2.rs` call `check_choice_of_unreachable_bucket`. The two with a device that alternates failed without the fix, and the one that imports after the outage passed.
`read_follows_the_successor_in_the_log_while_the_ledger_is_paused` covers the cost.
