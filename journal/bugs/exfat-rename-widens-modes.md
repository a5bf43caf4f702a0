# A rename on exFAT stored mode 777

Status: fixed. Rank 2. Promises: F1.

**Found by** an independent model-run test of the file commands.

**Symptom.** Private files became public on other devices.

**Cause.** New paths took the mode of the mount.

**Fix.** They get 600 or 700 once a download has shown that mode to be synthetic.

**Cost.** Such a rename loses the execute bits.

**Test.** `rename_on_a_disk_without_modes_gives_nobody_access`, which fails without the fix.
