# Primaries refused a device just after its enrollment

Status: fixed. Rank 2. Found by the simulator, in 7 of 3,000 seeds with `--devices`.

**Symptom.** In seed 1123, all three primaries answered `Unauthorized` within 10 ms of an enrollment, which ends an append at once.

**Cause.** The ledger had failed between the commit and the feeds. A provider took its feed as current until 450 ms of silence. A record in transit, or a lagging ledger node, has the same effect, also on reads.

**Options.**

| Option | Outcome |
|---|---|
| The client waits 1 s after unanimous refusals too. | Rejected: it slows each policy conflict, and a ledger node can lag for longer. |
| The client asks the ledger whether its key is a device. | Rejected: `Unauthorized` has other causes, and a member's identity is in a policy that the client cannot read. |
| **The primary asks the ledger for the size of its history, and waits for its feed to reach that.** | Chosen. It assumes nothing about delays. |

**Fix.** A shard passes the refusal of an unknown key, or one for the ledger's fence, to its driver as `Output::ConfirmFeed`, and judges the entry again when that is answered. A read waits for the same confirmation.
If the entry has become valid, or the ledger does not answer in 3 s, the client gets `CatchingUp`. Admitting it then could reorder a batch without any refusal.

**Cost.** Such a refusal waits for two requests to the ledger. The first version [was far slower](unshared-folders-delay-every-sync.md). A provider sends at most 50 of those queries a second, after a burst of 250. Listed and revoked keys do not wait.

**Tests.** `new_device_is_not_refused_by_feeds_that_look_current` and `device_seed_that_once_failed_passes` in the simulator.
