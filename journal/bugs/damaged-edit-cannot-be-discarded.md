# A damaged edit could not be discarded

An independent model-run test found this. It was reported under `/`, and every listing failed.

**Cause.** Discarding selected keys by the hash of the edit's unknown path.

**Fix.** Discarding `/` removes the damaged edits.

**Cost.** None.

**Test.** `documents::identity::discard_of_the_root_drops_only_the_damaged_edits`.
