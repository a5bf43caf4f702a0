# Offline, one large file hid the notes example's later notes, and their removal was dropped

Status: fixed. Rank 2. Promises: S8.

**Found by** an independent model-run test of the clients.

**Symptom.** With a file over 1 MiB in the bucket, the offline app listed no cached note that sorts after it. It
reported the removal of such a note as saved, but the bucket kept it.

**Cause.** `show_changes` returned at the first file that it could not open. The removal of a note that was not shown
has no base, so the queue cancelled it.

**Fix.** The example names the unavailable file and lists the others. It refuses to remove a note that it has not shown.

**Failed attempts.** None.

**Cost.** None. Offline, each such file still delays the list by a request's timeout.

**Test.** A script failed without the fix. The web app has since replaced that example, and `check_offline_large_file` in `check_notes_app.py` has the same case.
