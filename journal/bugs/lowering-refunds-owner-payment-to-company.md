# Lowering a plan refunded the owner's payment to the payer

**Found by** an independent model-run test.

**Symptom.** The owner bought a second GiB and lowered the plan at once. The company got half of the refund.

**Cause.** The refund came from all shares in proportion.

**Fix.** Under version 5 of the rules, the savings above the payer's own plan come from the other accounts' shares first.

**Cost.** It changes the ledger's rules, from version 5, and adds no request.

**Test.** `owner_who_lowers_its_plan_gets_its_whole_payment_back_but_one_day`.
