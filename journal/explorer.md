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
