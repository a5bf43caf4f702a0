# The provider's data plane

This is a design. Its gains are estimates from the [roofline](write-roofline.md), and each part replaces its estimate with a measurement when it lands.

## Problem

A write costs 275 µs with three busy providers, 528 at full size, and over 1,000 from separate devices. The causes differ, so no single change fixes all three.

| Load | What exceeds the need | Remedy |
|---|---|---|
| Busy providers | Three checks of the writer's signature, and 133 µs of our own code | [Authenticators](writer-authenticators.md); a small round; fewer allocations |
| Full size | Eight signature checks; tasks and packets on cold caches | The same, and shared provider signatures; an event loop |
| Devices | Each input has its own wake-up, check, sync, signature and packet, in each of several shards | One group commit per provider |
| Real sizes | Copies into newly allocated memory | Reused blob buffers |

There stays one state machine, which the simulator runs. No part changes `ballot.rs`.

## Threads

At full size a provider handles 2,000 replica writes a second, which is a fraction of one core. Three providers at twice NATS's rate need four cores each. Both must work with the default settings.

| Option | Outcome |
|---|---|
| A thread and a link for each shard, as in the floor prototype | Rejected. Sparse traffic pays each shard's packets, signatures and wake-ups. [Three shards took 1.02 cores where one thread took 0.59](shard-threads.md#separate-machines). |
| One state-machine thread, with helpers for TLS and signatures | Rejected. The state machine and the store take about 20 µs per replica write, which limits it to 50,000 a second. |
| Parallel phases with barriers | Rejected. Two peer sockets do not divide among four threads, and one paused CPU stops all. |
| **Shards own their sockets, and as few threads as the load needs drive them** | Chosen |

A **partition** is one `Shard` with its `mio::Poll`, its connections, its buffers, its `ShardWriter` and an inbox. There are `threads` of them, and a bucket's partition never changes.
A **worker** is a thread that drives a set of partitions, and waits on their poll descriptors. Moving a partition between workers passes one object between two steps, and registers no socket again.

One worker starts with all partitions. The count doubles, up to `threads`, once a worker has run for 70% of 100 ms. It halves once the remaining workers would have stayed under 40% for 2 s. Those numbers are guesses to sweep.
The large round of one busy bucket still spreads its signatures over the idle workers.

| Work | Thread |
|---|---|
| Established links and device connections, rounds, reads from memory | Workers |
| Journal writes and syncs | The store's sync thread |
| Accepting, handshakes, a link's `Hello`, gRPC, the ledger, audits, fetches | A Tokio runtime, which exchanges inputs and outputs with the inboxes |
| Reads that need the disk | The read threads, as today |

**The main risk is the tail.** On separate machines, every earlier arrangement that saved CPU time [raised p99](shard-threads.md#separate-machines) from about 100 ms to between 124 and 153, probably because work stealing avoids a paused
virtual CPU. Part 3 must compare one worker with a fixed `threads` workers there. If it loses, a parked worker takes over the partitions of one that has missed its step.

## A step

[The workers as built](workers.md) have a different step interval, because the rule below lost.

One step covers all of a worker's partitions, so with one worker it is the provider's group commit.

1. Read the ready links and the inboxes, and then the devices that [admission](#admission) allows. Route each input to its partition.
2. Check all authenticators and signatures, in shared batches. Then hash the blobs.
3. Run the handlers. Each partition submits one batch to the journal, and the worker requests one sync.
4. Sign one Merkle root over every statement that is durable, in any of its partitions.
5. Write once to each peer and device that has urgent output.

`Shard` therefore gets `collect_checks`, `handle_inputs`, `take_durable_statements` and `handle_signatures`. An I/O-free `ShardGroup` calls them in that order, and is the only signer. The simulator runs it with one shard and with several.

The worker has one **step interval**, which replaces both `shard/pacing.rs` and the store's spacing of syncs. It is the larger of today's two rules: 0.1 ms for each open round beyond 16, up to 4 ms, and the scheduler's delay, up to `max_step_interval`.

| State | After step 3, the worker | Reason |
|---|---|---|
| The interval is zero | Continues on any input or sync | An idle provider adds no latency. |
| One worker, with an interval | Blocks for the sync, finishes the step, and sleeps on a timer. Packets do not wake it. | [That order was the best](step-pacing.md#the-order-within-a-step-and-a-stable-interval), and gives one signature and one packet per peer. |
| Several workers | Continues on any input, and requests a sync at most every 2 ms | At saturation, [waiting costs more rate than it gains](data-path.md#fuller-verification-batches). |

The price is latency at moderate load: [syncs 4 ms apart raised p50 from 3.9 to 10.6 ms](store-cost.md#fewer-syncs). Report p50 with 1, 16 and 64 closed-loop clients beside each gain.

## Sockets and buffers

This is built with three queues per link and without a buffer pool. [connections.md](connections.md) and [link-framing.md](link-framing.md) have the results, which also cover part 8.

A connection is a plain struct with a non-blocking socket and a `rustls::Connection`. It has no task, channel or timer of its own. The runtime hands it over after the handshake.

| Subject | Design |
|---|---|
| A device | It joins the partition of its first request's bucket, so its requests and replies cross no thread. Requests for other buckets use the inboxes, with one lock per step and partition. A `RequestToken` names the partition, a slab index and a generation. |
| A link | One per peer, as today, so the link secret and the rollback check do not change. One partition reads it. Any worker encrypts and writes under the link's lock, once per step. The reading partition continues a write that blocked. |
| Link frames | A control queue and a bulk queue. Messages with over 16 KiB of entries travel in chunks, and control messages pass between those, as for devices. The kernel holds few unsent bytes. A peer's recorded position must be the highest, since messages now overtake each other. |
| Small blobs | Decoded from the thread's read buffer into one allocation. [Slices of frames](data-path.md#not-built) would keep whole frames in memory. |
| Blobs over 8 KiB | Decrypted into one pooled buffer of their final size, hashed there, and shared as `Bytes`. The journal and both links read that buffer. The pool has size classes, reuses the latest buffer first, and counts against the memory limit. |
| Output | Headers are encoded into a reused buffer, and blobs go to rustls as separate slices. A proposal is encoded once for both followers. |

A blob is then copied twice per provider outside rustls and the kernel, instead of three to six times.

## The round's state

A write takes 12 visits to its bucket and 82 allocations. Each visit runs nine checks in `Bucket::advance`, recomputes the usage and the deadline, and may update a B-tree. Each write to an idle bucket builds a whole `Bucket` and evicts another.

- Catch-up, handover and receipt retention leave `Bucket`, so a visit tests one flag for each.
- Active buckets live in a slab. Statements that wait for a sync, and timers, hold a slab index instead of a bucket ID. Timers are in a wheel.
- A round holds its first candidate, entry and request inline. Further ones, yields and plain co-signatures are in a box that an uncontested round never allocates.
- In memory, a statement's signature is a shared batch and an index. Its path is built when it is encoded.

The targets are at most 25 allocations per write, and 20 µs for the state machine. A test counts the allocations. [The measurements](round-cost.md) led to prefetching instead of the last three items.

## Messages and records that cover many buckets

The starting estimate was 40 to 60 µs. The counts do not support it. Peer messages have 3.8 KB per write beside the blobs, which costs 3 µs in TLS, all SHA-256 takes 13 µs, and the votes' records are 1.9% of the profile.
The state machine's cost is per bucket, whatever the framing.

What remains is about 5 µs, and bytes. A frame states each signed batch once, with a Merkle multiproof for its statements, and each message names a leaf. A journal batch could likewise state each signature once.
That matters only if the disk limits the rate, as [it may at twice NATS's](write-roofline.md#budgets). So it comes last, and only after a prototype shows a gain. Stored proofs and receipts keep their format.

## The journal

The interface is `ShardWriter` in [the store's layout](store-layout.md#the-journals-interface-for-shards). There is one journal and one durable sequence number, so signed positions and rollback detection do not change. The data plane relies on these points:

- A shard submits one batch per step, and sends nothing of that step before it. The step's statements wait for the sequence number that `submit_batch` returns.
- A candidate outlives its step, so `submit_batch` must also give the `StagedId` of each `StagedIndex`.
- The caller decides when to sync, and the store adds no delay. A worker polls `subscribe_durable` with its own waker.
- A bucket's head and latest signed checkpoint can be read without blocking, or the read reports a miss.

Syncing on the worker's own thread would save two wake-ups per step, an estimated 4 to 9 µs per write. It is rejected, because a hung disk would then stop reads and keepalives.

## Admission

[The controller as built](admission-controller.md) follows another signal, and [receipts](receipt-timing.md) another rule.

Today the append limiter, the read quota, the read queue's delay, the handshake pacer, the mailboxes' semaphore and each shard's queue limit react to load separately. Two of their settings conflict. The queue aims for 500 ms,
while devices repeat a write after 180 ms. And a handshake is charged 200 µs, although it admits a whole session.

One I/O-free `AdmissionController` replaces those six. Limits on memory and each address's [fair share](admission.md#rates) stay, as its inputs. The simulator runs it.

| Subject | Rule |
|---|---|
| Signal | The **queue delay**: the median latency of saves, less its minimum over 10 s. It excludes distance, and includes an overloaded follower. A minority of stalled buckets does not move it. |
| Limit | The admitted work in progress, as a cost per request and per byte, is at most the measured completion rate times that minimum plus 100 ms. So an admitted write normally ends before its device repeats it. |
| First priority | Peers' messages, the feed and syncs. They are never refused. Each link's send window bounds them. |
| Second | Requests of connected devices, with addresses served in turn. Reads keep a quarter of the limit if they need it. A refusal precedes any signature check or blob buffer. |
| Third | New devices, at a rate that rises while the delay is under 50 ms and falls while requests are refused. It has a small minimum. |
| A refused request | `Overloaded` pauses all of that device's operations at that provider, for the stated time with jitter. It opens no further connection meanwhile. |
| A refused connection | A TLS alert answers the `ClientHello`, before any key exchange. The device treats it as overload. Links, which have another ALPN name, are never refused for load. |
| A receipt | It precedes the first vote only if one follower's link has a measured rate, at which its backlog takes under 5 s. A link without a backlog of bulk messages always qualifies. |

The minimum can drift upward during a long overload, so it may rise only after an interval without refusals. A target of 200 ms [once saved 88% of capacity, against 94%](overload.md#reads-and-a-clients-backlog), and 85% is required, so sweep the 100 ms.
A message that tells a device to keep waiting is left out, because a withholding leader could send it too.

The receipt rule alone [failed before](bugs/slow-uplinks-lapse-receipts.md). It was expected to close that bug together with the links' control queue, and [needed more](link-framing.md#receipts).

## Parts

Each gain is an estimate in µs per write without AVX-512, given the parts above it. Those of parts 1 and 6 follow from the roofline's counts. For part 3's devices the counts give 475, which is scaled because that load costs twice its roofline. The others are judgments from the profile, and [such a judgment was six times too high](data-path.md) before.

| Part | 4 KiB | Full size | Devices | Real sizes | Its own evidence |
|---|--:|--:|--:|--:|---|
| Today, measured | 275 | 528 | About 1,600 | 846 | |
| 1. Authenticators | [Measured: 54](writer-authenticators.md#result) | Measured: 30 | 85 | 55 | Verifications per write; the same binary with and without keys |
| 2. The round's state | 25 | 35 | 40 | 25 | Allocations and visits per write; one `ShardGroup` without I/O |
| 3. Group commit and workers | 5 | 10 | 700 | 10 | Steps, syncs and signatures per write; a histogram of batch sizes |
| 4. Links and blob buffers | 15 | 50 | 60 | 150 | Copied bytes and page faults per write |
| 5. Device connections and reads | 5 | 20 | 100 | 50 | Wake-ups per write; the share of reads from memory |
| 6. Shared provider signatures | 0 | [Measured: 6](shared-signatures.md) | 0 | 0 | Verifications per write |
| 7. Admission | 0 | 0 | 0 | 0 | Saved rate and lapsed receipts at three times the capacity |
| The store's `ShardWriter` | 20 | 20 | 20 | 20 | The store's `write_path` benchmark |
| 8. Frames that share signatures | 5 | 0 | 0 | 0 | Peer and disk bytes per write |
| **Expected** | **155** | **314** | **About 600** | **536** | |
| Budget | 152 to 168 | 290 | About 800 | 508 | |

The devices' figure is [from before syncs were spaced](transport-cost.md), so some of part 3's gain exists already. Measure release 0.3 again first.

So the plan meets the devices' target with room, and twice NATS's rate only just. It misses the other budgets by 2% to 8%, which is less than its uncertainty. The next candidates are, in order: the verification time above its roofline; checkpoints that wait 50 ms (13 µs at full size); and blobs that the journal
writes from their own aligned buffers (70 µs with real sizes).

### Files

Paths are under `crates/bucketlog-*/src`. A part that needs a few lines in another's file lands them as a separate small commit.

| Part | Owns |
|---|---|
| 1, then 6 | proof: a new `authenticator.rs`, `salvage.rs`. protocol: `message.rs`, `verification.rs`, `device/mod.rs`, `bucket/{validation,locking,sending}.rs`. provider: `salvage.rs`. client: `archive/salvage/tail.rs`, and the stored keys. client-core: `machine/{appends,requests,responses}.rs`. sim: `model/`, `adversary/`, the mutations. |
| 2 | protocol: `table.rs`, `round.rs`, `candidate.rs`, `queue.rs`, `pool.rs`, `pending.rs`, `extension.rs`, `bucket/{mod,phase,voting,proposing,commit,completion,persistence}.rs`. proof: `statement.rs`, `path_cache.rs`. |
| 3 | protocol: `shard.rs`, `context.rs`, `io.rs`, a new `group.rs`. provider: `shard/`, which becomes `worker/`, `session.rs`, `node.rs`, `config.rs`, `metrics.rs`, `hook.rs`. sim: `provider.rs`, `process.rs`. |
| 4, then 8 | provider: `peer/{link,messages,outbox,votes,witness,mod}.rs`. rpc: `native/{socket,link}.rs`, a new `native/buffer_pool.rs`. protocol: `send_window.rs`, `bucket/pacing.rs`, a new `link_frames.rs`. sim: `network.rs`, `packet.rs`. |
| 5 | provider: `service/device/`, `service/{append,clients,replies,read,relay,subscribe,grpc}.rs`, `reader/`. protocol: `device/{frames,reads}.rs`, `relay.rs`. |
| 7 | protocol: a new `admission/`, `bucket/admission.rs`, `config.rs`. provider: `service/{mod,overload,read_quota,read_queue,source_queue,costs}.rs`. rpc: `native/admission/`, `native/{handshake,server,paced_stream}.rs`. client-core: `timing.rs`, `health.rs`, `machine/{attempts,connections,throttle}.rs`. sim: `cpu.rs`. |
| Measurement and faults | bench; `benchmarks/`. provider: `ledger/{submissions,batching}.rs`. It gives the generator keys, reports the counts above, and profiles the rounds that the ledger decides, whose cost no count here explains. |

`storage.rs` and the store belong to [the store's third part](store-layout.md#work-for-three-developers).

### Order

| Stage | Lands | Needs |
|---|---|---|
| Interfaces, with no change in behavior | Part 3: the four `Shard` methods, and a `Connection` trait with `read_inputs`, `write_outputs` and `get_deadline`. Part 1: the new message fields, still empty. Part 4: the buffer pool. Part 7: `try_admit` and `record_completion` over today's limiter. | Nothing |
| Gains under today's tasks | 1: the rules, behind the model, the seeds and the mutations. 2: one item at a time. 3: one task drives several shards as a group. 4: blob buffers, then the two queues. 5: reads from memory. 7: the controller and the SDK's pause. | The interfaces. Part 2 also needs the smaller `Bucket`. |
| The event loop | 3: workers, with inboxes. 4: links move in. 5: devices move in. | Each needs only the workers. |
| Last | 6, 8, and the deletion of the mailboxes, the connection tasks, the pacer and the old limiters | 6 needs parts 1 and 3. |

Workers that Tokio's connections still feed will be [slower than today](shard-threads.md#one-machine), so judge them together with the links. The device and peer protocols each get one new version for all parts.

Not planned: io_uring, kernel TLS, links without encryption, a journal per shard, and fixed triples of providers.
