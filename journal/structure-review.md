# What a review of the structure found, and what became of it

A review of release 0.3 listed assumptions about libraries, duplicated mechanisms, import cycles and unclear names. This entry records how each was settled.

## Libraries

| Finding in 0.3 | Decision |
|---|---|
| The store's index used modules that `lsm-tree` hides. | The index has [its own tables](index-tables.md). The library only reads an earlier release's index, through its public API. |
| The ledger parses `lsm-tree`'s manifest, because the library ignores its checksum, but it allowed any 3.1. | The version is pinned. |
| The AVX-512 batch verifier is labelled alpha. | It [stays](signatures.md), pinned and behind a feature. Single signatures, offline verification and every failed batch use ed25519-zebra. |
| `allow_log_reversion` is outside openraft's guarantee, and its storage suite was not run. | It stays, because the [rejoin rules](ledger-recovery.md) and their model supply the safety. `storage/conformance.rs` runs the suite. |
| hyper sends no pings on an idle connection, so a dead one is found only by the next call. | It stays. Pings would wake an idle phone, a call is also sent to another ledger node after 200 ms, and a feed is never idle. |
| The store's branch for other systems than Linux could not compile. | That file was replaced by `platform/native.rs`. Providers still run only on Linux. |
| `sync --watch` scans instead of using inotify. | It stays. A watcher would still need the scan, for writes through `mmap` and for network file systems. Browsers and phones use documents, which need neither. |

One such risk is new: the pairing's `spake2` is a pre-release.

## Duplicates

A detector of runs of six equal lines finds 34 pairs in 1,478 files. Of those, 19 are in tests, fault scripts and benchmarks. The others were read. They are the signatures of a trait and of its implementations, two lists of variants,
or two functions with the same parameters, so no logic was merged.

The simulator still has a model of the store beside the real one. That is deliberate, because [each answer of the real store is compared with it](store-simulation.md). The ledger's log and the store's journal are still two checksummed logs.

## Import cycles

A script that follows `use` lines between modules of one crate, other than parents and children, counted 42 cycles. Eleven ended when a constant, a function or a small type moved to a module of its own, among them that of the ledger's replica.
The client's cycle through `Shared` had ended with the [portable SDK](portable-sdk.md).

**The other 31 remain.** The largest have one cause: a structure owns its parts, and each part's tasks take that whole structure. They are the store's `Shared` (21 modules), the load generator (17), the provider's
`Session` (14) and the protocol's `Context` (8). Narrow handles would end them, at the price of a change to nearly every function of those crates. That was not attempted while the write path and the store were being rewritten.
