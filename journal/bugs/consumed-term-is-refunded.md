# A payer is refunded a term that is already consumed

Status: fixed. Rank 3. Promises: C6.

**Found by** an independent model-run test of the ledger's rules.

**Symptom.** `delete-bucket` gives a company part of the owner's prepayment, although the company's own term is used up. d96856e
does not have this.

**Cause.** Version 3 of the rules let the primaries earn from all payments in proportion, whichever periods those were for.

**Fix.** The escrow is a sequence of tranches, which are earned in order. A longer term adds a tranche, and a higher rate adds to
the existing ones, so an owner's larger plan does not consume the payer's share early.

**Failed attempts.** None.

**Cost.** A bucket with several buyers stores up to 16 tranches. Beyond that, the first two are merged.

**Test.** `only_the_owner_deletes_and_each_party_gets_its_payment_back`, restored,
`refund_is_what_each_account_has_paid_for_the_remaining_days`, and the seeded
`each_buyer_pays_within_its_limits_and_is_refunded_its_own_payments`.
