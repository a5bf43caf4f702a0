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
`--traps-never-happen` each saved under 3,000, and are not used.

### Code generation

With shared folders the package was 163,000 over its limit. A profile by function showed nothing to delete: of 4.5 MB of code in 11,784 functions the largest has 38 KB, and each
replaceable library (the X.509 parser, zstd's dictionary modes, `Debug` output) has under 40 KB before compression. The plan was a second module that loads on demand, which would fail offline and move bytes without
removing any. Options for the link-time optimization did it instead. Each row is one build of the same sources, without 17 KB of JavaScript.

| Options | Bytes | With gzip |
|---|--:|--:|
| None | 4,326,000 | 1,645,000 |
| `wasm-opt --flatten --rereloop`, 90 s more. Not kept. | 4,299,000 | 1,638,000 |
| `wasm-opt --traps-never-happen --gufa --converge` and two memory options, 300 s more. Not kept. | 4,285,000 | 1,634,000 |
| No unrolled copies (`--max-store-memcpy=1`, and `memmove`) | 4,207,000 | 1,572,000 |
| No inlining (`--inline-threshold=-15000`) | 4,742,000 | 1,547,000 |
| Both | 4,632,000 | 1,488,000 |
| Both, with a threshold of -14,950 | 4,534,000 | 1,476,000 |
| With -14,900 | 4,472,000 | 1,474,000 |
| With -14,600 | 4,320,000 | 1,516,000 |
| With -14,900, and without jump threading, tail duplication and partial redundancy elimination. Not kept. | 4,477,000 | 1,477,000 |
| **With -14,900, and without four optimizations of loops and common subexpressions** | 4,459,000 | **1,463,000** |

Again the larger module is the smaller download. A function that is inlined into its only caller gets that caller's locals and offsets, and no longer resembles its other instances. The cost, in CPU time of the
page's thread on a loaded machine in two runs: verifying a proof takes 0.62 and 0.61 ms instead of 0.53 and 0.52, and an autosave 16.5 and 17.9 ms instead of 15.1 and 17.2. A MiB of a large file took 17.1 and 21.6 ms up instead
of 17.5 and 19.9, and 13.8 and 16.2 ms down instead of 13.0 and 14.6.

The goal of 700 KB is out of reach of options. The SDK's own crates are over 60% of the code with their instances of generics, and the data alone has 155,000 bytes with gzip.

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

### The measurement was half of the cost

All runs above used Playwright. A profile by process showed 2.4 to 3.4 s of CPU in the browser process, which has no part in a transfer: Playwright enables the DevTools network domain, which copies each WebSocket message there as text.
The same module went from 28 MB/s up and 38 down to 46 and 56 without it, at loads of 120 and 200. That is no gain for a user. The measurements now drive Chromium with no domain enabled.

### Memory

The page's memory was a sawtooth between 40 and 100 MB, of which the module had 35 MB up and 11 MB down. The rest was `ArrayBuffer`s that waited for the garbage collector: each WebSocket message, each result of WebCrypto and each piece of the file.

| Option, added MB | Up | Down |
|---|---|---|
| None | 120, 107 | 107, 103 |
| One reused buffer for the file's pieces, which needs byte streams. Not kept. | 96 | 107 |
| Transferring WebCrypto's results into a new `MessageChannel` that is then closed | 92 | 89 |
| **The same for all three kinds** | 65, 60, 61 | 62, 69, 63 |
| The same with one port that is already closed | 111 | 98 |

That `transfer(0)` had failed fits the guess that the browser's own object keeps the memory while the collector no longer counts it. What remains is the window of 8 packs in the module, and the chunks that the application receives.

## Autosave

A save ran 33 IndexedDB transactions: 26 reads, 2 relaxed writes and 5 strict ones. A trace showed about 20 of them in sequence, and a profile that IndexedDB's calls and events were almost half of the page's CPU time. Verifying signatures was about 2% of it.

| Step | Transactions |
|---|--:|
| An update uses the value that its handle saw last as its condition, and reads only if that fails | -6 |
| The queue's keys and values are read together | -4 |
| A receipt that arrives with its checkpoint shares that write. On a slower link between providers it does not, but is then not on the critical path. | -1 |
| A listing fewer, because the steps above are shorter | -1 |
| A watcher does not list again while the status has the same revision | -4 |

The rows are read from traces of the combined change. Four browsers took turns on one loaded machine, 200 saves each:

| | Transactions | p50, ms | CPU of Chromium per save, ms |
|---|--:|--:|--:|
| Before | 33 | 71.1 | 42.8 |
| The first four steps | 21 | 54.9 | 31.1 |
| **Also the watcher, and the smaller module** | 17 | 55.5 | 29.4 |
| Also one transaction for reads that follow each other in one task. Not kept, for 40 lines and a reliance on the order of microtasks. | 10 | 52.9 | 27.3 |

No durability has changed. The four strict writes are the edit, the checkpoint, the cache's index and the edit's removal. Showing `saved` before the last two would be true, but the queued edit would then still hide a conflict's result
from other tabs, and a program that exits after `wait_until_saved` would leave it behind.

**An explicit `commit()` after a read failed the conformance suite.** It saves a round trip, but Chromium 156 then reports the transaction as complete while a value of 3 MiB is still loading. All checks of the package and the app passed with that bug. A read now
resolves at its own result, and only a write commits explicitly.

Each save also cancels and renews the subscription, so that it does not download its own entry. That is four of its six messages through the relay: the cancellation, the request, the first response and its credit.

A first save takes TCP, the upgrade, the inner TLS, the key's confirmation and the append, and `wss://` adds one. Sending the inner ClientHello in the WebSocket's URL would remove one. Neither is built.

**An autosave still misses its 10 ms above native Rust.** One run had 52.6 against 40.5 ms, at a load average of 248. Its critical path has 6 reads, 2 relaxed writes and 4 strict ones in sequence. The floor with this durability is 3 strict writes and
about 2 reads, which needs transactions over several keys.
