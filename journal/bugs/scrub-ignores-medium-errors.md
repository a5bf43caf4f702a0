# The scrub never repairs a bad sector that Linux reports as `ENODATA`

Status: fixed.

**Found by** an independent model-run test.

**Symptom.** Each pass logged `cannot check a bulk segment`, and repaired nothing.

**Cause.** `is_device_error` accepted only `EIO`.

**Fix.** It also accepts the other codes with which the block layer and the file systems report unreadable data.

**Cost.** None.

**Test.** `read_errors::scrub_finds_a_bad_sector_with_any_error_of_the_device`.
