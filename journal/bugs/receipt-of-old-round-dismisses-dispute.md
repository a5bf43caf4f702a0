# A withholding primary avoided evidence with a receipt of an old round

Status: fixed. Rank 2.

**Found by** an independent model-run test. The receipt named a round from before the writer's grant, so the honest peers' answer with the old policy dismissed the dispute.

**Cause.** The accused chooses the receipt's round, and the client accepted any.

**Fix.** The client ignores a receipt whose round it knew to be finished when the append started, as it ignores a backdated one. It does not blame the provider, because a retry can return an old receipt.

A client whose latest checkpoint precedes the grant still accepts such a receipt. The ledger cannot tell that case from a revocation that the owner has undone, because policy entries have no trusted time.

**Cost.** A retry that gets an old receipt ignores it, and so cannot dispute it.

**Test.** `receipt_of_a_round_that_was_finished_before_the_append_is_not_accepted` in `bucketlog-client/tests/sdk/receipts.rs`.
