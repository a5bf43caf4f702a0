# The npm package and the notes app

## Problem

The SDK ran in Chromium, but only Rust could call it. An app also needs the state of each edit, several tabs, and files that exceed a tab's memory.

## Design

**The binding.** wasm-bindgen's classes are the package's classes, and tsify derives the records' types from `bucketlog-api`. A hand-written TypeScript class around each
would have repeated every method a third time. wasm-bindgen does not check arguments: a string passed as bytes becomes zeros, which an editor would have saved. Every argument
therefore arrives as a JavaScript value and is checked.

**Acknowledged.** The record's commit ID tells which queued edit a receipt belongs to, and the state is kept in memory. Storing it would have shown it in other tabs and after a
restart, at the cost of one more transaction per save. Those show the weaker state `unsaved`.

**Tabs.**

| Option | Result |
|---|---|
| Every tab flushes the queue after every change | Correct, because replay ignores a repeated edit, but each edit is uploaded once per tab. |
| One leader, by Web Locks | Not built. A frozen background tab would hold the lock, and native bindings have no such lock. |
| A tab flushes its own edits, and the others' after 3 s without an announcement on a `BroadcastChannel` | Chosen. |

**Eviction.** When Chromium deletes a database, a transaction in progress got no event in 2 of 3 trials, so its call never returned. The connection's `close` event now ends it. The first
fix then reopened the database at once to find the cause, which failed with `AbortError` in 14 of 14 trials, and closing the old connection suppressed the event for other calls. The store now
leaves that connection open and repeats the attempt: 14 of 14 report the deletion.

**The streamed archive** omits the second copy of the frames, which needs a second pass or memory that grows with the log.

## Size

Bytes of the module with gzip, without 13 KB of JavaScript. Other changes landed between the builds, so a step's gain is approximate.

| Step | Bytes |
|---|--:|
| `opt-level = "z"`, fat LTO, no tracing | 1,624,000 |
| Without zstd's six higher strategies | 1,579,000 |
| ring, BLAKE3, AES and the vault's core at level 3, for speed | 1,664,000 |
| On that, `wasm-opt -Oz` alone. Not kept in this form. | 1,663,000 |
| The core and AES at "z" again, only TLS's three algorithms, one zstd decoder | 1,570,000 |
| Functions sorted by name | 1,493,000 |
| Sorted, after `-Oz` | 1,496,000 |
| Sorted, after `-Oz` without inlining of single callers | 1,479,000 |
| The same after the ledger's membership changes and writer authenticators | 1,516,000 |
| The browser's Unicode normalization for the recovery phrase, instead of its own tables | 1,458,000 |
| The same after renames, range reads and other changes | 1,493,000 |
| `wasm-opt` without merging of similar functions | 1,491,000 |
| No parsing of a certificate's standard extensions, which nothing reads | 1,476,000 |
| The same after device keys, pairing and recovery keys | 1,541,000 |
| The same after shared folders | 1,682,000 |
| Functions in a greedy order by shared bytes | 1,628,000 |

The wrong guess was that less code means a smaller download. The module has 31 instances of one sort and dozens of each B-tree operation, and gzip finds them only within 32 KB, so the order gained more
than the optimizer. What remains is mostly the SDK's own code: JSON and borsh for the proof formats (400 KB before compression) and the state machines of async functions. `ed25519-zebra` forces the curve's precomputed tables, which gzip cannot shrink.

`order-functions.js` takes about 20 s. Its sequence length, window and weights came from 11 trials before shared folders, which ranged from 1,488,000 to 1,503,000. `--gufa`, `--converge` and
`--traps-never-happen` each saved under 3,000, and are not used. With shared folders the package is 146,000 over its limit. No function has more than 17,000, so the
next step is a second module that loads on demand, for proofs, audits and migrations.

## Large files

200 MiB, one run each, at a load average of 47 to 60 on 32 cores. CPU is that of all of Chromium's processes, and is steadier here than the rate.

| Step | Up: MB/s; CPU s; added MB | Down: MB/s; CPU s; added MB |
|---|---|---|
| Everything at level "z" | 7.4; 36; 143 | 14; 19; 76 |
| ChaCha20 for TLS, ciphers at level 3 | 15; 21; 146 | 29; 10; 80 |
| WebCrypto for packs, and 8 packs in flight instead of 24 | 16; 19; 122 | 33; 9.0; 120 |
| No subscription during an upload, and fewer copies for WebCrypto. Two runs, at a load of 73 and 80. | 20 and 21; 14; 106 and 93 | 21 and 25; 13 and 12; 82 and 109 |
| Also freeing each buffer with `transfer(0)`. Not kept. | 17; 17; 482 | 27; 10; 139 |

WebCrypto first gained almost nothing: it removed 12 ms of AES per MB, but each call left two more megabytes to the garbage collector, and fresh pages are slow on this virtual machine. The smaller window took the
module's memory from 105 to 43 MB, while garbage kept the total high. Freeing the large buffers by hand made that worse, probably because they are what starts a
collection of the rest. WebCrypto's own gain is within the noise of these runs, but it let the core return to level "z".

A profile showed twice as much ChaCha20 for an upload as for a download. The guess was that a busy tab hedged its appends. A trace of the WebSocket showed instead that the session's subscription received each
of its own packs: 395 MB were relayed for 210. `check_upload_is_not_downloaded` covers it.

## Autosave

A save runs 26 read-only IndexedDB transactions, 2 relaxed ones and 5 strict ones: the edit, its receipt, the checkpoint, the cache's index and the edit's removal. About 15 follow the reply one after the other.
`StateStore` has one key per transaction and reads before each write. Transactions over several keys would leave three, and are the next step. Each save also cancels and renews the subscription, which is three of its six messages through
the relay.

A first save takes TCP, the upgrade, the inner TLS, the key's confirmation and the append, and `wss://` adds one. Sending the inner ClientHello in the WebSocket's URL would remove one. Neither is built.
