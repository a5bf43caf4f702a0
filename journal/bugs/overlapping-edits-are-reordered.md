# Overlapping edits were reordered in Python

An independent model-run test found this. An older text was saved last.

**Cause.** Each call was spawned before it had entered the document's queue.

**Fix.** The application's thread polls such a call once before it is spawned.

**Cost.** None.

**Test.** `check_order` in bindings/uniffi/tests/check_python.py.
