# A daemon with a slow clock dropped a lapsed receipt

**Found by** an independent model-run test.

**Symptom.** With a clock 60 s behind, a late entry counted as saved in time.

**Cause.** Each attempt took the receipt for just received, so a proof without an anchor sufficed.

**Fix.** The daemon takes a receipt's age from the ledger's clock.

**Cost.** Each attempt asks the ledger for its time. That was not measured.

**Test.** The script of the report, which needs a shifted clock.
