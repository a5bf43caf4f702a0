# The index of release 0.3 was rebuilt instead of converted

Status: fixed before a release. Rank 4.

**Found by** the store's test of that release's directory.

**Symptom.** An upgraded provider read its whole journal at its first start. No data was lost.

**Cause.** The owner's device keys were a new field in the middle of the head row, so no earlier row decoded.

**Fix.** They end the row, and take no bytes if there are none.

**Test.** `fixtures::store_of_release_3_opens_whole`.
