# Testing the real store in simulation

## Problem

Tests could wrap only the writes of segments, and replaced libc functions for reads. Renames, directory syncs, markers and the index were never interrupted. The protocol simulator had its own store, so it could
check neither the real one nor a successor.

## The interface

`Platform` opens a directory by path, and gives time, randomness and the permission to start threads. Everything else is relative to a `Directory`, which the late-mount fix needed anyway. Calls are dynamic, since
each is a system call. [The index](index-tables.md) had to be rewritten for it.

| Way to get repeatable runs | Outcome |
|---|---|
| Keep the five threads, and repeat runs | A failure could not be replayed, and "each step" would mean nothing. |
| A controlled scheduler for threads, such as `shuttle` | It replaces every lock and atomic in production code. Not tried. |
| No threads: the caller runs each thread's step, and a wait for a sync performs it | Chosen. Both modes call the same step functions. Equal seeds write equal files. |

The price is that races inside a step are not explored. The tests on real files still run the threads.

The simulated disk promises only what POSIX does. A power loss keeps any subset of each file's unsynced sectors and of each directory's unsynced changes, and a failed sync forgets its dirty sectors.

## A fault at each step

A workload has 120 operations in four processes, and about 550 steps that write or sync. Each step gets one power loss, kill, `EIO` or `ENOSPC` in its own run. The recovery is then interrupted too, and followed by another power loss. The
default is one workload for each fault. Ten for each passed in 56 s on 4 threads. The first run found [a missing sync](bugs/new-data-directory-not-synced.md).

Ten seeded defects checked the tests:

| Defect | Caught |
|---|---|
| No directory sync after a new segment, a compaction or a manifest | Yes |
| No journal sync before a compaction's rename or a flush | Yes |
| No eviction of the last segment's pages at the start | Yes, only with `EIO` |
| No sync of the manifest, or of the tables' directory | At first no, because the start rebuilt the index. The test now forbids that. |
| A merge drops all tombstones | At first no. A new test compares the tree with a map. |
| No sync of the last segment at the start | No. The activation syncs that file again when it truncates it. |

## The real store in the protocol simulator

Replacing the simulator's store would have meant rewriting its checkers, which read the durable state directly, and many scripted tests, which edit it. So both stores run side by side. Each read of the protocol must give the same answer in both. At a power loss
the real store decides which prefix survives, and is then compared entry by entry. That also gives the next store an oracle.

Of 21,700 seeds across the scenarios, one failed, and found [a refusal of a healthy disk](store-startup.md#overlapping-segments). No read differed. A seed takes 40 to 130 ms of one core. Sector damage and
full disks do not reach the real store there, since the simulator has no repair.

## The conformance suite

Twelve cases state the contract with explicit values, and run against three subjects. They found that the simulator's store ignored `max_bytes` unless it was 0.

With `min_deleted_bytes` of 1 and a nearly full disk, compaction of the last segment never ended until the disk was full. By reading, each pass pads a new segment, which then counts as garbage. The default of 1 MiB is above that padding, so the suite
uses 32 KiB and the store is unchanged.
