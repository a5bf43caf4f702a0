# Fair admission

## Problem

At 678d78e a node had fixed counts of slots and no rate limit. One host's invalid appends raised the others' p99 from 21 ms to
12 s. 200 paused subscribers held all 256 response slots, so every other read failed. Idle devices filled the ledger's
connections, which made healthy providers `offline`, and with 1,024 open files they made a provider exit.

## Rates

A limit must hold back one busy host, allow for a thousand users behind one address, and not stop one bulk importer or a few
load generators from using an otherwise idle node.

| Option | Result |
|---|---|
| A fixed rate per address | Not built. It fails the third need. |
| A limit on each address's requests in flight | Not built. With providers 140 ms apart, one that protects latency allows about 100 writes a second. |
| Fair queueing in front of the shards | Not built. The busy host would still fill every idle cycle, so the others would wait for long steps at three providers. |
| A fixed share plus the *sum* of the others | Not built. At a normal peak one host could double the load, and two hosts would raise each other's limit without end. |
| A fixed share plus the *average* of the others | Chosen. Many ordinary users pull the average to nearly zero, and equally busy hosts raise it together. |

The cost is that one light user beside a few heavy hosts limits them: each of n gets about n times the fixed share.

Refusing a flood is no defense, because decrypting and refusing a request costs microseconds and the sender repeats it at once.
So an address that is ahead of its rate is first not read from, and is refused only after 1 s. Each connection's request runs before
its pause, which takes the connections of one address in turn. gRPC connections are paced at the socket, which also covers pings
and cancelled streams.

The first version charged the bytes of a read afterwards, to the same rate. A test with 200 subscribers of a 1 MiB entry showed
that all 200 reads ran before any was charged, and that the debt then made the address's next handshake fail. Bytes now have their own
rate, which is checked just before the disk is read.

## Connections and memory

Letting each source hold no more than the pool has left (Choudhury and Hahne's dynamic threshold) needs no per-source setting. It was
first used for connections too. That was wrong: it is fair only if holders keep releasing, and 14 hosts that each took half of the rest
would have kept the pool for good. Connections are now taken from the address that has the most. Unsent responses count in bytes
instead of slots, and a stalled connection is closed only when its address runs short.

## Handshakes

All devices' handshakes together get 30% of the threads, so that rounds continue when everybody reconnects. The first version let them wait
among the unfinished handshakes, whose oldest is closed for a new one. Each rule was sound alone. Together they closed the device that
was next, and its time slot stayed taken: in a test, 332 of 900 devices failed. This was found after 300,000 devices that reconnected
at once did not recover. A device now waits as a connection, and one that has given up returns its slot.

## Measurements

Six providers with 3 threads each on 18 cores of an idle 32-vCPU AMD EPYC without AVX-512. Real devices start 250 sessions a second,
and each run has 13,600 writes and 1,983 fresh reads. No operation of theirs failed in any run.

```sh
bucketlog-bench run --providers 6 --buckets 5000 --sessions 250 --warm-up 3s --duration 8s \
  --server-cpus 0-17 --generator-cpus 18-31 --generator-threads 6 --interference KIND
```

| Interference, one run each at b0d969a | Write p99, ms | Read p99, ms | Its requests or pushes that ended |
|---|--:|--:|--:|
| None | 13.9 | 23.0 | |
| `invalid`; over gRPC | 11.2; 11.8 | 22.9; 26.7 | 15,800 |
| `repeated` | 10.9 | 25.4 | 68,200 |
| `valid`; over gRPC | 11.8; 11.2 | 22.5; 16.3 | 67,500 |
| `valid`, with `source_cpu_percent = 0` | 68.6 | 85.4 | 894,800 |
| `reads` | 14.2 | 33.0 | 6,500 |
| `fresh-reads` | 10.7 | 20.5 | 68,200 |
| `connections` | 15.0 | 28.9 | 66,000 |
| `paused-subscribers`; over gRPC | 11.4; 19.8 | 16.9; 26.5 | |
| `busy-subscribers` | 10.0 | 12.8 | 166,100 |

These providers had spare cores. The costs are those of batched work: the paced valid appends arrive one at a time, and took about
850 µs each at the three providers together, against an estimate of 300.

At 1a72ddb, each provider was pinned to 3 cores of such a machine (`--pin-providers --ledger-nodes 3 --buckets 6000 --sessions 500 --duration 4s`), which is
the full size's 83 sessions/s each. No device failed. The last column is from d12762e, with three providers on 2 cores each and 100 sessions/s.

| Interference, three runs each | Write p99, ms | Read p99, ms | Write p99 on 2 cores, ms |
|---|---|---|---|
| None | 12; 13; 13 | 17; 18; 29 | 17; 12; 14 |
| `invalid` | 27; 13; 15 | 43; 27; 28 | 15; 16; 15 |
| `repeated` | 13; 11; 13 | 20; 14; 23 | 16; 15; 15 |
| `valid` | 13; 13; 13 | 19; 19; 21 | 16; 15; 18 |
| `paused-subscribers` | 20; 13; 13 | 38; 16; 19 | 16; 17; 16 |

## Open

Somebody with thousands of addresses, such as an IPv6 /48, gets a share for each. Only the limits of [overload.md](overload.md) then apply.
