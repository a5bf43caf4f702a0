# The web explorer

## Problem

The ledger must serve pages with no outside assets, show live figures, keep operators' text as text, and check files
with the one verifier.

## Options

| Option | Result |
|---|---|
| A JSON API, a script that renders it, and the verifier as WebAssembly | Not built. A check in the browser would still run code that the node served, so it needs the same trust. It would add two toolchains, and `bucketlog-proof` links aws-lc, which is C. |
| **Pages rendered with `maud`, and no script** | Chosen. Escaping is the default, the content security policy allows no script, and the form calls `verify_file`. The overview reloads itself, so the forms are on other pages. |

## Throughput

The ledger sees no writes. The chart adds up the anchors' checkpoint counts and divides by 3. It reads the last 16,384
records at each page load instead of keeping counters in the state machine, and omits seconds that they do not cover.
With 1,000 writes/s on 300 buckets it showed 888 checkpoints/s, because concurrent writes share a round. It reads low
while a primary is down.

## Seen in the screenshots

The navigation wrapped on a 390 px screen, the owner's key was half the size of the figures beside it, and "node 0 of 1"
read as if no node were up.

The navigation wrapped again with another font, so its gap now follows the viewport's width. The test had shown neither the overview
nor a verdict. It now stops a primary, audits it, and checks the verdict's row and its evidence file, which adds 35 s.

## Pages that misled

| It showed | Cause | Now |
|---|---|---|
| A healthy ledger with two nodes down | Pages read only replicated state, which knows nothing of nodes. | The node already polls its peers for log retention, and every page uses those reports. |
| An active bucket with all primaries down | "Active" described the epoch. | The badge follows the primaries' heartbeats, and not their status, in which `evicted` hides `offline`. |
| "Valid" for invalid pasted text | The browser kept an earlier file, and the first field won. | Each field gets a result. Refusing the form was rejected, because browsers offer no way to deselect a file. |
| A good archive as invalid | It went to the JSON verifier. | It is streamed through the archive verifier. A failed upload is "not checked", and never "not valid". |
| A rate of 0 | Integer division over 10 s | Two decimals, over 60 s when the rate is below 1 |

An evidence file for a lapsed receipt needs the receipt's signature, which verification removed before the command entered the log. Disputes now keep it.
IDs are complete in the page and clipped by CSS, with `user-select: all`, because a copy button would need a script.
