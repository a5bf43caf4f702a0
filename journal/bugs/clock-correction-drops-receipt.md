# Setting a device's clock back hides a late save

Status: open. Rank 2. Promises: B6, E2, E3, P6.

**Found by** an independent model-run test of the SDK.

**Symptom.** A device gets a receipt while its clock is 2 minutes fast, and the clock is then corrected. Although the save is
late, `dispute` counts the receipt as honored and releases it.

**Cause.** `is_overdue` compares wall-clock times, and `confirm_honored` accepts any inclusion proof without checking its anchor
against the receipt's time.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/2-client/clock-correction-drops-receipt.py).
