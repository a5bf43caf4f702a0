# Linking a checkpoint that ends inside a collapsed run

## Problem

A [run](collapsed-runs.md) keeps only its largest subtrees, so no consistency proof starts inside it. A device accepted the collapse entry instead.
A [review](version-2-review.md) found that two colluders could then hide any fork: they add a run of two entries around the device's known size.

## Options

Only the last was built, so the others' figures are estimates.

| Option | Result |
|---|---|
| Providers keep one hash for each round in a run | Exact, but 32 bytes a round stay for good: 2 TB a year at 2,000 rounds a second. |
| The device keeps the unproven checkpoint, and never calls it proven | It still returns the forked entries, and every later read carries a collapse entry. |
| The device accepts the shortcut only after the collapse delay | It needs the delay in the genesis, because devices do not know it; voters that count from when they stored an entry, because writers choose the time in a write ID; and a time with each known checkpoint, because one can be old when it arrives. Colluders still hide a fork from a device that was offline for a week. |
| **The device keeps the checkpoint's peaks** | Chosen. It uses no clock, and holds however long the device was offline. |

## Why peaks suffice

Take a run `a..b` and a known size `s` with `a < s < b`. A peak of `s` that ends at or before `a` is stored as before. At most one peak straddles `a`.
Perfect subtrees nest, and none of the run's can contain that peak, so each lies inside it or outside it. The provider can therefore still hash it.
All later peaks lie within the run. So the provider proves the size at which the straddling peak ends, and the device compares that with its leading peaks.

What stays unproven is only what the answer calls deleted. Two colluders could always forge a delete entry, since the log keeps no writer signatures.

## What it cost

The first idea was to take the peaks from the paths that answers have anyway. But a path has one hash for all the peaks to the right of its entry, and a
new device's read of the head has no path. So saved replies and proofs carry those later peaks, which are none for the last entry of a round, and reads
carry all peaks: 32 bytes for each set bit of the size.

A saved reply at a sequence number that a known checkpoint already assigns waits for a read that links both. If a run covers that sequence number, the link proves
nothing about it, so the append ends with `Expired`, as a repeated one would.

Three kinds of checkpoint have no peaks. One that an application passes to `attach_bucket` makes such a read fail, since `resume_bucket` is available. One that version 1
stored is accepted once, since refusing would lock out an upgraded device with honest providers. The first checkpoint of a continuity proof is accepted too: the device
has read nothing under it, and its own checkpoints are checked as usual.
