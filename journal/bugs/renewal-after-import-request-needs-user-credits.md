# A renewal between `create-buckets` and `import` made the import need the user's credits

Status: fixed. Rank 4. Found by an independent model-run test.

**Symptom.** The daemon renewed the old bucket, but not yet the new one, and `import` exited 1 for a lack of credits. In the same state, `share` asked for another request.

**Cause.** The new bucket had to be paid for at least as long as its source, although the payer renews each of them when it is due.

**Fix.** The payer must have bought 40% of the time that it has prepaid for the source. The daemon and the guide's `renew` command renew at half of a term, so a renewal that skips the new bucket causes no refusal. A larger difference still does,
because a payer that prepays far ahead may not renew regularly. With a `--term` of over 2.5 times the initial term, that can also happen to a bucket that is created during a pass, until the next pass renews it.

**Test.** `renewal_of_the_vault_after_a_request_needs_no_credits_of_the_user` fails without the fix. The original script passes.

**Cost.** If a single payment for the source follows the request, and is within that factor, the new bucket does not get it.
