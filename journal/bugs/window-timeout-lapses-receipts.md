# The send window's timeout lapsed receipts if the peer on the fast link did not vote

Status: fixed. Rank 3. Promises: W5, W6, B18.

**Found by** an independent model-run test of the fix of [slow-leader-blocks-takeover](slow-leader-blocks-takeover.md), which caused it.

**Symptom.** Two primaries had a link of 4 Mbit/s, and the third a full disk. Of 30 uploads none finished, and 10 to 27 receipts lapsed.

**Cause.** After the timeout, every bucket proposed into the idle window of the peer that did not vote. That window also let the receipts precede the first vote.

**Fix.** The timeout selects only among responsive peers, and a backlog on either link defers the receipts. The same load then lapsed none, and four uploads
finished, as before the timeout existed.

**Failed attempts.** None.

**Cost.** Beside a slow peer, a receipt comes one round trip later.

**Test.** `idle_link_to_a_full_disk_lapses_no_receipt_on_the_slow_link`.
