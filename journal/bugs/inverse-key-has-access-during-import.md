# The inverse of a granted key had access during an import

Status: fixed. Rank 2. Promises: A2, X9.

**Found by** reading the code, and reproduced with the test below.

**Symptom.** Somebody has the owner grant the bitwise inverse of their key. During any later import, even after a revocation, they read and
write the new bucket.

**Cause.** Inactive policies and fences hold inverted keys, and primaries applied them like any others.

**Fix.** Under such a policy, primaries serve and admit only the owner.

**Failed attempts.** None.

**Cost.** None.

**Test.** `inverse_of_a_granted_key_has_no_access_during_an_import` failed without the fix.
