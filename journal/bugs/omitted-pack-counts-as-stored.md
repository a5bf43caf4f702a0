# A pack that an import omitted counts as stored

Status: fixed. Rank 1. Promises: F1, F3.

**Found by** an independent model-run test of the clients.

**Symptom.** After `import --allow-missing`, `put` and `sync` of the intact file upload nothing. After another device's
`rm --keep-history`, `sync` unlinks the last copy.

**Cause.** Links skip packs, so replay never reads the loss marker.

**Fix.** In an imported bucket, `put`, `get`, `sync` and each load of the history read the header of every pack once per
profile (`check_imported_packs`). A lost pack has no contents, so the existing repair uploads them.

**Failed attempts.** Rejected by reading: a delete entry at the end of the import. Imports of d96856e lack it, and an
import of a better archive would copy it and delete the restored pack.

**Cost.** One header request per profile and bucket. In an imported bucket, one more per pack.

**Test.** `losses::put_and_sync_store_the_contents_of_an_omitted_pack_again`.
