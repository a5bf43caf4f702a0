# A new primary could fetch the blobs of its release challenge after 5 s offline

Status: fixed before its release. Rank 2.

**Found by** a model-run reading of [the redesigned audits](../conclusive-audits.md), and reproduced on the ledger's state machine.

**Symptom.** A provider keeps open a disk loss from before it joined a bucket. Once its release challenge has started, it pauses its heartbeats for 5 s. Its peers may then supply the
whole bucket while that challenge runs. It passes and ends its recovery, and the former primaries are released.

**Cause.** The index of a period's latest record decides whether a disk loss follows the activation, and `record_return` raises that index. Only the start of a challenge, a declared loss
and a new incarnation checked the permission.

**Fix.** A return and a declared loss both call `postpone_release_challenges`, which applies the condition of the start to the running challenges.

**Test.** `return_during_an_earlier_disk_loss_repeats_the_running_release_challenge`.
