# Receipts were issued beside two full disks, and lapsed

Status: fixed. Rank 3. Found by a model-run load test at full size.

**Symptom.** Two receipts lapsed after the disks had filled. On three local providers, two of them full, each of two `append --receipt` to idle buckets got a receipt and was not saved.

**Cause.** A proposer sends a small proposal's receipts before any vote, and could not know that its peers would not vote.

**Fix.** Peers [announce their disk space](../full-disks.md). The same two appends now get no receipt, and are refused.

**Cost.** Version 3 of the links has one more notice, and a write gets no early receipt without a quorum that has space.

**Test.** `disks_that_fill_in_any_order_lapse_no_receipt`, `blob_is_refused_and_deletion_is_saved_beside_two_full_disks` and `provider_announces_a_full_disk`.
