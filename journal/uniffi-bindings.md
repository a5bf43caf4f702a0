# The bindings for Python, Kotlin and Swift

## Problem

Phones and Python back ends could not use the SDK. `bucketlog-api` already had only plain types, so the question was where a call runs, and what a cancellation does to it.

## Options

| Option | Outcome |
|---|---|
| Annotate `bucketlog-api` itself, with UniFFI's tokio adapter | Not built. It needs no wrappers, but polls each call on the application's thread, so encryption would block its event loop. It also puts an MPL-2.0 dependency into the nodes' workspace. |
| **A separate crate that owns a runtime, and spawns each call** | Chosen. One macro line per method, and the compiler checks the lists of record fields. Dropping the call aborts its task. |

## What a cancellation can lose

UniFFI delivers a result through the host's event loop, so an application can cancel a call that Rust has already completed. A reader would then skip a chunk, and a watcher a change, without any error.
This was found by reading, and not reproduced. So `read_chunk` takes the number of bytes received and repeats its last chunk, and the watcher is not exported: `wait_for_status` takes a revision, and is safe to repeat.

The checks cancel an upload while all providers are paused. With a task that is not aborted, the Python check failed, because the file was saved.

## Smaller findings

- UniFFI's Python exceptions get their subclasses by assignment, which mypy rejects. The package declares them for the type checker.
- Kotlin's objects already have `close`, so the session's is named `end_session`.
- Each language's first example repeated a loop over the status and the listing. That is now `wait_until_saved` in `bucketlog-api`.
- JNA sometimes prints `could not detach thread` when a callback runs on one of the runtime's threads. No call failed with it.
