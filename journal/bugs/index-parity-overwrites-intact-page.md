# After a transient `EIO`, the scrub overwrites an intact index page

Status: fixed.

**Found by** an independent model-run test.

**Symptom.** A later start rebuilt the index.

**Cause.** `write_parity` took the filler of an unreadable page for its contents.

**Fix.** After a failed read no parity is written, and the scrub tries again. A repair never writes a page of fillers, which parity of release 0.4 may contain, and replaces that parity.

**Cost.** A table whose read has failed has no parity until the next scrub.

**Test.** `index::parity::tests`, and the simulation in `recoveries.rs`, of whose first 200 seeds four showed it.
