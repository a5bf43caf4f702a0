# Frames or gRPC for devices

## Problem

At 678d78e a session opened five gRPC connections with mutual TLS, each about 100 KB at the server, and a subscription polled three
providers every 400 ms. A provider must hold 5,000 idle devices and several hundred active ones.

## Options

Both are built, on one implementation of appends, reads and subscriptions, and neither needs a client certificate.

`bucketlog-bench transport --connections 3000 --ledger-nodes 1 --provider-setting threads=3 --transport NAME`, at b0d969a. Three
alternating runs each on a 32-vCPU machine with AVX-512 **that ran other work**, so the CPU times are indicative. They are those of all
three providers, with 8 requests in flight, at which little is batched.

| Median, and range | Frames | gRPC |
|---|--:|--:|
| Resident memory per subscribed connection, KB | 14.4 (13.9 to 14.5) | 97.2 (96.4 to 97.9) |
| Connecting and subscribing, µs | 783 (756 to 806) | 963 (930 to 966) |
| The same again, with a resumed session for frames | 726 (720 to 743) | 746 (690 to 783) |
| Reading the checkpoint | 76 (67 to 85) | 143 (127 to 152) |
| Reading 1 KiB | 87 (80 to 96) | 155 (139 to 171) |
| Fresh read; over gRPC, one of the three that it takes | 343 (330 to 360) | 175 (138 to 176) |
| Appending 1 KiB | 1,030 (985 to 1,050) | 988 (964 to 1,133) |

Frames were chosen for the SDK, for a seventh of the memory, half the cost of a read, and a codec without I/O that a browser can run.
They gain nothing measurable on appends. gRPC stays for other languages.

## What mattered, and what did not

- **No buffer per connection.** All connections of a thread read through one buffer, and the codec frees its own when they are empty.
- **Resumption was expected to matter, and hardly does.** Its gain is within the noise: TLS 1.3 still exchanges keys, and saves the
  server one P-256 signature. rustls cannot store a ticket, so it helps only within one process.
- **A large message is cut into chunks, in two queues.** With one, a 20 KB note would wait for a 1 MiB blob. On Linux the provider also
  keeps at most 16 KiB unsent in the kernel. A device cannot always do that, so the provider acknowledges chunks instead.
- **A subscription has no queue.** It reads the store when it has credit and its previous response is written.

## Round trips and idle devices

Single runs of real devices at b0d969a, on the same shared machine.

| Measurement | Options of `bucketlog-bench run` | Result |
|---|---|---|
| First write beside a fresh read, with stored state; with none | `--sessions 5 --link 20Mbit,600ms` | 1.83 s; 3.64 s, which is 3 and 6 round trips |
| Traffic of an idle subscriber, without TCP and IP headers | `--sessions 1 --subscribers 100 --link 20Mbit,50ms --duration 180s` | 1.8 MB a day |
| Its server CPU and resident memory, against a run without subscribers | `--sessions 1 --subscribers 15000 --buckets 30000 --duration 130s` | 15 µs a second; 24 KB |

All of that CPU time is the fresh read once a minute. The memory includes the bucket's cached state at its three primaries, and
excludes the kernel's socket.
