# Managing a local cluster without a supervisor

## Problem

Tests, the demo, the benchmark and users' scripts all start up to 65 processes, kill some with SIGKILL, and expect a
later, unrelated process to find and restart them. Many clusters start at once on one machine during tests.

## Which process is a node

| Option | Result |
|---|---|
| PID file and `kill(pid, 0)` | Rejected: after PID reuse `cluster down` signals a stranger, and in a container without a reaper a zombie counts as running. |
| PID and start time from `/proc` | Rejected: correct, but Linux only and needs a separate zombie check. |
| A supervisor daemon | Rejected: one more process that can be killed, and a control protocol. |
| The node inherits its locked PID file as stdin | Chosen. The kernel drops the lock at exit, and the node needs no code for it. |

## Ports

Binding port 0 and closing it yields a port from the ephemeral range, which any outgoing connection may take while its
node is stopped; 60 providers hold 3,540 such connections. Testing a port outside that range still races with another
cluster that has chosen its ports and not yet bound them, or has a node stopped. So ports come from 12000-31999, and each is
tested with `bind`.

The first version kept clusters apart with a round-robin cursor in a locked file under `TMPDIR`. Two tests then failed
with "Address already in use" while other clusters ran on the machine. The cursor has two holes, and the logs do not
show which one it was: a process with another `TMPDIR` has its own cursor, and the cursor wraps onto a stopped cluster
after 20,000 ports. The replacement is a registry at a fixed path in `/tmp`, which reserves a cluster's ports until its
directory is deleted. Another user's clusters and other programs can still take a stopped node's port; the start then
fails and names the address.

## Parent death and CPU affinity

`pre_exec` could set both, but it needs `unsafe` and replaces `posix_spawn` with `fork`, which copies the page tables
of a large load generator in the middle of a run. Instead each node is spawned by a thread that first sets its own
affinity and then waits for the child. The node sets the parent-death signal itself and then checks its parent's ID.
That signal fires when the parent *thread* exits, so spawning from a runtime's pool thread would kill nodes at random.

## Measurements

`cluster up --providers 60` with the development profile, on a 32-vCPU VM with a load average of 60 to 90, three runs:

| Operation | Seconds |
|---|---|
| Create and start | 3.8, 3.4, 4.9 |
| `cluster down` | 0.27, 0.29, 0.39 |
| Resume | 2.9, 4.1, 3.8 |
