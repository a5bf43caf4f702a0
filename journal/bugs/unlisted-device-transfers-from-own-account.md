# A device whose enrollment was lost transferred from another account than it showed

Status: fixed. Rank 4. Found by an independent model-run test.

**Symptom.** After an accepted ledger loss, `account transfer` exited 0 on such a device, and printed the owner's unchanged balance. It needs a test network, where every key has credits.

**Cause.** The ledger takes a key that it does not know as a device for an account of its own. A transaction does not name its account.

**Fix.** The command first asks the ledger for the device's account, and fails with the advice to enroll it again.

**Limit.** The SDK's `execute_action` does not ask.

**Cost.** One query before a device's transfer.

**Test.** [The original script](../../tests/known-bugs/fixed/unlisted-device-transfers-from-own-account.py), which fails without the fix.
