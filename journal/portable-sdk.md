# One SDK for native targets and browsers

## Problem

Only the cores built for wasm32. Offline edits, disputes and bucket replacement were in crates that named tokio's runtime, sockets and files. A
second implementation for browsers would have had to repeat 25,000 lines and their fixes.

## Decisions

**Runtime.** `bucketlog-runtime` is selected by `cfg`, and natively re-exports tokio, so tests with paused time still work. A trait object
would have had to reach every function that sleeps. On wasm32 all futures stay `Send` without unsafe code: a timer holds only a key of a thread-local queue, and the future
of a promise runs in a task whose handle is `Send`. `yield_now` takes a timer there, because tasks are microtasks, which all run before any WebSocket event.

**Transport.** The existing TLS runs inside a WebSocket, so nodes are unchanged and the relay is untrusted. WebTransport with certificate hashes saves two
round trips, but its certificates expire after 14 days, which a genesis file cannot follow. The relay is told an address, not a node key, so that
`Connector` is the same on every platform; a relay checks the address against the ledger.

tonic's transport needs tokio's sockets, so the ledger's channel is hyper's HTTP/2 client. Two libraries call `std::time::Instant::now`, which panics in a
browser, and no build shows that:

- h2 does for each cancelled call that it remembers. The ledger client cancels calls whenever it hedges. `max_concurrent_reset_streams(0)` avoids it. Without that setting, the browser test of a silent connection panics.
- hyper's pings do. The channel instead closes a connection that is silent for 8 s after a call.

**Crates.** Directory sync needs Linux: `openat2`, `statx` and `syncfs` do not exist on macOS.

| Option | Result |
|---|---|
| `cfg` on `tree/` and `local/` | The smallest change, but nothing stops portable code from using them again. |
| A sync crate with an extension trait for `Vault` | `remove_tree` must cancel interrupted passes even in a process that never calls `sync`, so the sync state has to be attached when the vault opens. |
| A sync crate with a type that applications must name | Every program that calls `put_tree` breaks, and gains nothing. |
| `bucketlog-files` and `bucketlog-sync` below the facade `bucketlog-vault` | Chosen. On Linux, `files::Vault` is the sync crate's, which dereferences to the portable one. No integration test or command changed. |

The cost is that `bucketlog-files` exports about 30 hidden items, which sync used as a sibling module.

**The client's cycle.** `client.rs` imported the modules whose state `Shared` contains, and they imported `Shared`. The state is now in `state/`, and the
driver is generic over a `Host` trait, so `client.rs` imports neither its users nor anything that imports it. A boxed handler per operation would have been
shorter, but needs a clone of the client's `Arc` for each append.

**The API below the bindings.** The notes example needs 100 lines to flush, refresh, retry and follow an import, and each binding would have repeated
them, so `bucketlog-api` runs that loop. It reports through one status with a revision. A stream of events would have needed a bound, and a
callback in each language; a status cannot overflow, and a slow reader loses nothing.

## Not done

- Archives are files, so a browser cannot import. Without them it also cannot prove that an unreachable bucket of release 0.2's imports is empty, and treats it as a possible import.
- The delays after which a client tries a second node assume TCP. Through a relay a handshake takes two more round trips, so on a slow link it is often duplicated.
- Encryption and hashing run on the page's thread unless the application uses a worker.
