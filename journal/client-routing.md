# Staying with one primary or following the leader

## Problem

A bucket's leader changes every window. A device can stay with its primary, which then forwards each append, or connect to each new leader.

## Options

Both are built, and `ClientConfig::is_following_leader` selects the second. It connects in the background, so no append waits for a handshake.
`bucketlog-bench links --window 3s --link 1Mbit,100ms,200ms`, with and without `--follow-leader`, saves notes of 4 KiB for 24 s.
These are single runs of a debug build on a busy machine, with all providers on loopback.

| | Staying | Following |
|---|---|---|
| Notes alone: p50, maximum | 155 ms, 169 ms | 152 ms, 174 ms |
| Notes during an upload: p50, maximum | 315 ms, 331 ms | 371 ms, 399 ms |
| Connections in the two cases | 1, 1 | 2, 3 |

Staying is the default: between nearby providers the hop costs nothing measurable, and connections are what limits a provider's devices.
A client with 32 requests in flight follows the leader anyway. Distant providers, where forwarding adds their round trip, and the servers' CPU
time were not compared.

## Reconnecting

When 300,000 subscribers and 40,000 sessions lost their connections at once, each device hedged its handshake to all three primaries and then asked
the ledger. Sessions opened 9 connections each, and writes timed out for 70 s. An idle subscription now waits for a random time of up to 15 s and makes
one handshake at a time. Other operations make at most two, and slow handshakes alone do not lead to the ledger.
