# After `cluster up` had resumed a moved cluster, `init` failed for 15 s

Status: fixed. Rank 4. Found by an independent model-run test.

**Symptom.** `cluster up` accepted the loss of a copied ledger and exited 0. `init` then exited 4.

**Cause.** After an accepted loss the ledger refuses owners' transactions for 15 s, and `resume_ledger` waits for that. `cluster up` cancelled it once every node was healthy.

**Fix.** It waits for both.

**Cost.** That `cluster up` takes 15 s longer.

**Test.** [The script of the moved cluster](../../tests/known-bugs/fixed/moved-local-cluster-does-not-start.py) now also runs `init`, and fails without the fix.
