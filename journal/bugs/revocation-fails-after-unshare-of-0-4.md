# `devices revoke` failed after an `unshare` under 0.4

An independent model-run test found it. Every `devices revoke` exited 1, also after one with `--use-phrase` had succeeded.

**Cause.** A folder without registered members refuses a device both after an `unshare` and after a thief has replaced the user's key there. Only the phrase tells the two apart, and nothing recorded its result.

**Fix.** If such a folder refuses the phrase too, the revocation leaves it and says so. The first revocation still needs the phrase.

**Cost.** The next `sync` moves that folder's local files to `.bucketlog-kept`, unless it has changes.

**Test.** `devices::upgrade::revocation_with_the_phrase_leaves_a_folder_from_which_an_unregistered_member_was_removed`
