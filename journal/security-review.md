# Review of library assumptions, ports and keys

Most of the code had been read only by its author. This review compared each assumption about a library with that
library's source, and read every listening port, the ledger's accounts and the vault's keys. Each fault in the first
table has a test that failed before its fix.

## Faults

| Fault | Effect | Fix | Test |
|---|---|---|---|
| Ledger queries read the live tree at `SeqNo::MAX`. `CreateBuckets` writes its agreements after its buckets. | A cost query from any client found a bucket without its agreement. That counts as corruption, so the node set its data aside, or exited if it was alone. | Queries read at the sequence number of the last applied entry, and flushes and compactions keep that version. | `a_query_never_sees_part_of_a_command` |
| tonic reserves a message's declared length, and keeps that buffer until the call ends. Only incomplete messages were counted. | 4,096 calls of one connection could each hold 4 to 16 MiB. | The server reads messages itself. A request counts until its call ends, and an append stream keeps no buffer between batches. | `complete_requests_count_until_their_calls_end` |
| Clients and peers shared one budget. | Clients that read no responses stopped every peer's catch-up from their host, and two hosts stopped all. Raft messages shared the clients' buffers in the same way. | Peers have their own pool, by key. | `clients_that_hold_all_response_buffers_of_their_host_do_not_block_a_peer` |
| `axum::serve` gives hyper no timer, so no header timeout applies, and it has no connection limit. | Idle connections to the metrics port could take the store's file descriptors. | hyper's own builder, with a timeout and 256 connections. | `idle_http_connections_are_closed_and_do_not_block_a_health_check` |
| A bucket's waiting reads were refused newest first. | 1,024 reads of a distant round, which need no grant, made every fresh read of that bucket fail. | The most distant round is refused. | `reads_that_wait_for_a_distant_round_do_not_block_a_fresh_read` |
| `revoke` took the policy from the file metadata, which writers control. | A writer that deleted a key entry could not be revoked from a recovered profile. | `GetPolicy`, with equal answers from two primaries. | `writer_that_makes_the_files_unreadable_can_still_be_revoked` |
| The file key was replaced only if a known holder had left the policy. | A writer that hid its grant behind a forged link could decrypt files written after its revocation. | Every policy entry leads to a new key. | `revocation_replaces_the_key_even_if_the_grant_is_hidden` |
| A signed policy entry never expired. | A Byzantine primary could append a grant that had timed out after a later revocation. | The write ID holds a version, and primaries refuse an outdated one. It is in the header, so a dispute can check it without the blob. | `unconfirmed_grant_cannot_be_appended_after_a_revocation` |
| Registering a provider was free, and the registry never shrinks. | Keys without credits could take all 4,096 entries for good. | A fee from the 257th provider on. Before that an operator can still start without credits. | `keys_without_credits_cannot_fill_the_provider_registry` |
| The command line accepted 15 ledger nodes, and a node 7. | `ledger genesis` wrote a file that no node could run. | One constant. | `a_network_with_more_ledger_nodes_than_can_run_is_not_created` |

Found by reading, and fixed without a test that failed first: two connections could take all 8,192 ledger feeds, and two
hosts could keep a node from accepting any connection, including its peers'. A key share of about 31,000 keys panicked.

The first test of the ledger race passed on the faulty code. A linearizable read waits until all committed entries are
applied, so a short query overlaps no command. The query had to be slow enough to outlast the next commit.

## Options that were rejected

| Problem | Option | Reason |
|---|---|---|
| tonic's buffer | Charge each stream for its largest message | 512 idle clients that had each sent one large blob would fill the pool. |
| tonic's buffer | Close idle append streams | The SDK treats a closed stream as a failed provider. |
| The policy | Read the log back to the last policy entry | It downloads every blob since then, when a revocation is urgent. It remains the fallback. |
| Replay of a failed grant | Order policy entries by the writer's clock | A device with a fast clock would keep the others from revoking. |

## Assumptions that hold

| Library | Assumption | Source |
|---|---|---|
| openraft 0.10.2 | A vote is durable when `save_vote` returns, entries are readable when `append` returns, and writes keep their order. | `storage/v2/raft_log_storage.rs` |
| | Without `save_committed`, the state goes back at a restart, and reads must wait for a new commit. `is_current` and ReadIndex both do. | The same |
| | A purge waits until its snapshot is durable. | `Condition::Snapshot` in `engine/command.rs` |
| | `get_current_snapshot` may return the live state: at run time its result is only sent, and the worker that applies entries calls it. | `core/sm/worker.rs` |
| | A former leader must not resume its term with an unsynced log, and `allow_log_reversion` adds no safety. The node disables the first and has its own recovery for the second. | `config/config.rs` |
| | After startup, only replication reads entries that a snapshot covers, so only `limited_get_log_entries` needs the archive. | `replication/stream_state.rs`, `storage/helper.rs` |
| lsm-tree 3.1.14 | A flush is atomic. A read at a sequence number needs a version below it, and panics without one. The provider's index reads only the latest version. | `abstract_tree.rs`, `version/super_version.rs` |
| tonic 0.14.11 | An oversized message fails as `OUT_OF_RANGE` before it is buffered, and compression is off. | `codec/decode.rs` |
| hyper 1.13.1 | The headers of one HTTP/2 request take at most 16 KiB. | `proto/h2/server.rs` |
| rustls 0.23.49 | Both sides check the handshake signature against the first certificate, whose key is the peer's identity. | `server/tls13.rs`, `client/tls13.rs`, `webpki/verify.rs` |
| | A client must present a certificate, early data is off, and a handshake message takes at most 64 KiB. The servers issue no tickets, so no session resumes without a signature. | `verify.rs`, `server/builder.rs`, `msgs/deframer` |
| lsm-tree 3.1.14 | A flush syncs its table, the manifest, the `current` file and their directories. | `table/writer/mod.rs`, `version/persist.rs`, `file.rs` |
| | A moved run comes before the older runs of its level, and merging runs keeps that order. | `version/mod.rs`, `version/optimize.rs` |
| commonware-cryptography-curve25519 2026.10.0 | A batch uses fresh 128-bit coefficients and the cofactored equation, and rejects a non-canonical `s`. The field arithmetic was not read. | `signing/core.rs` |
| Linux | A failed `fsync` may drop the dirty pages, so a retry proves nothing. Both journals stop at the first failure. After a restart the page cache may show bytes that are not on disk: the provider evicts its tail, and the ledger writes its tail again. Both sync the directory after they create or rename a file. | Our code only. No test on a failing device belongs to this review. |

## Limits that remain

The pages on [RPC](../crates/bucketlog-rpc/README.md), [the ledger](../crates/bucketlog-ledger/README.md), [the marketplace](../docs/reference/marketplace.md) and
[encryption](../crates/bucketlog-vault-core/README.md) state each of them. No port limits the rate of calls.
