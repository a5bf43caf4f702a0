# Suspected faults of the ledger's nodes

| Lead | Result |
|---|---|
| A node sets intact files aside after a transient `EIO` | [Reproduced and fixed](../bugs/recovered-disk-loses-ledger-files.md). |
| `init` of `678d78e` fails against this ledger | No regression. It exits 4 against `d96856e` too, whose upgrade steps include every device. |
| With only syncs hung, the leader takes no snapshot and refuses transactions once its log is full | By reading, it steps down first, which `a_leader_whose_syncs_hang_steps_down` checks. |
| An index rebuild that exceeds `repair_delay_ms` starts repairs | Not tested. Only an upgrade from `678d78e` rebuilds the index. |
| Delayed messages make a stale follower current for 1.5 s | Not tested. By reading, such a node serves only the explorer, feeds and proofs of immutable records. Every query of the state waits for the leader. |
| Two failed syncs in lsm-tree's `persist_version` corrupt the tree | Not reproduced. By reading, a flush and a compaction must overlap, and the first must fail just after it has renamed `current`. `verify_tree` then finds the mismatch, and the node copies the others' state. A single-node ledger exits. lsm-tree has no hook between the two writes. |

## Which of these are bugs

| Lead | Verdict |
|---|---|
| Hung syncs | None. Its test passes. |
| A stale follower | An inherent limit, which [the ledger's README](../../crates/bucketlog-ledger/README.md) states. A follower cannot tell a delayed message from a prompt one without a round trip, which each query of the state makes. The other answers are committed records, so they are late but never wrong. |
| A diverged node answers for 500 ms | An inherent limit, stated there too. A node with faulty memory or code can also fail any check of its own, so only a majority's signatures protect a client, and such a node gets none. |
| Two failed syncs | Unconfirmed, so it has no expected failure. Its result would be a damaged state on one node, which `a_flipped_bit_in_the_state_does_not_form_a_majority_with_lagging_nodes` covers. |
