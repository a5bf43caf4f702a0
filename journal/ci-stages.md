# Running CI's stages in parallel

## Problem

`.ci/run` ran every step in turn, needed root, and built two old releases. It took 26 minutes on 32 cores, so changes were merged without it.

## Options

| Option | Outcome |
|---|---|
| All stages at once | Not built. A build uses every core for minutes, and the tests start clusters with real timeouts. |
| All builds and lints in parallel, and then all tests in parallel | Chosen. The lints have their own target directory, because Cargo locks one. |
| `cargo nextest` | Not tried. CI must call the README's test command. |

The old releases are no longer built, since their data is in fixtures.

## Figures

Each is one run on 32 cores.

| Run | Time |
|---|--:|
| Builds and lints from a fresh clone, at a load average of 40 to 130 | 523 s |
| `.ci/run` on an idle machine, with the dependencies already built | 892 s |
| Of that: builds and lints; the expected failures; `cargo test` | 186; 222; 706 s |
| `.ci/merge-check` with the dependencies already built, as an unmapped user in a user namespace | 199 s |

`cargo test` is now the limit, because it runs one test executable at a time, and most of them wait for timeouts. The merge check was not timed from a fresh clone.

## Failures

A check of only rustfmt and clippy before each merge let several faults reach the main branch: a fuzz target that no longer compiled, a type error in a script, a private link in the
documentation, and a unit test whose mock sent an outdated message. The merge check would have caught the second and the last. It does not build the separate workspaces or the documentation.

Three full runs also found three intermittent failures: a race in the setup of a store test, a lock that a forked process probably kept, and a
[ledger node that a hung sync stopped](bugs/hung-version-sync-blocks-ledger-node.md).

Once a script's setup failed because `faketime` exited with 1. Killed runs had left 384 of its files in `/dev/shm`, named by process ID, which is the likely cause.
