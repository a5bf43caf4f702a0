# A faulty copy or a longer partial file blocked the salvage of an intact primary

Status: fixed. Rank 1. Promises: X1, X11, B11.

**Found by** reading the code, and reproduced with the tests below.

**Symptom.** `export --salvage --allow-missing` exits 4 if one copy states the highest checkpoint and withholds its entries, or if
`FILE.partial` is longer than every copy. It also omits an entry that the longest copy has lost, although another holds it as a proposal.

**Cause.** The salvage aimed only at the highest checkpoint, and read only the proposals that follow that one.

**Fix.** It falls back to the longest copy that ends before the unavailable entry, and counts the rest as missing. A longer `FILE.partial`
stays, and the export continues in `FILE.SIZE.partial`. Proposed entries replace lost ones whose hash they have.

**Failed attempts.** Rejected in design: truncating `FILE.partial`, which may be the last copy of its later entries.

**Cost.** The shorter copy may be downloaded again. By reading, a dishonest copy that is two or more rounds ahead can still have a lagging
one's proposal reported as lost, within a larger subtree.

**Test.** The three tests of `faulty_copies` failed without the fix.
