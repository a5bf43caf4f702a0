# Import lists deleted folder again

An independent model-run test found it. An import beside `rm` listed the deleted folder as unfinished, and its path could not be shared.

**Cause.** An `Add` that should update the share followed its `Remove`.

**Fix.** That `Add` expires unless it is the next entry, and `share` replaces an unfinished share whose bucket is deleted. [The design](../file-identity.md) has the costs and the limits.

**Test.** `shares::update_of_a_share_does_not_restore_it_after_its_deletion`
