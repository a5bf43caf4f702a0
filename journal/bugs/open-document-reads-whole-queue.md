# `open_document` reads the whole queue

Status: open. Rank 3. Found by an independent model-run test.

- **Symptom:** Queueing N notes with open_document is quadratic: 1,037 read calls for 20 notes, 82,397 for 200; 2.7 s of CPU for 100 (dev profile).
- **Cause:** open_queued_document calls locate_edits, which decrypts every queued edit. 0.4 read one path's edits.
- **Repeats:** 3 of 3.

**Test** `tests/known-bugs/3-bindings/open-document-reads-whole-queue.py`, an expected failure.
