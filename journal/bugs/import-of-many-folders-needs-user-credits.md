# A user without credits could not import over 63 folders

**Found by** an independent model-run test.

**Symptom.** The import failed for a fee, and could leave a folder fenced.

**Cause.** Each bucket takes four steps, and the owner's account had 256 free operations.

**Fix.** Under version 5 of the rules, each bucket has its own allowance for those steps.

**Cost.** It changes the ledger's rules, from version 5, and adds no request.

**Test.** `owner_pays_no_fee_for_the_steps_of_an_import_of_many_buckets`.
