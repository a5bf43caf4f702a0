# A leader whose heartbeats arrived without its entries never stepped down

Status: fixed. Rank 3. Promises: L3, L6, W5, E11.

**Found by** an independent model-run test of the fixes to the ledger nodes.

**Symptom.** The leader's links dropped full-size packets, as with a wrong MTU. The ledger committed nothing, and only the faulty
node's `/health` was 200.

**Cause.** The leader checked only that a majority answered, and heartbeats are small and have their own connection.

**Fix.** A leader with an uncommitted entry also steps down after 3 s in which no node got closer to holding it, by entries or by
a state copy. It is not current meanwhile, and then starts no election for 3 s.

**Failed attempts.** None.

**Cost.** A commit that takes over 3 s causes an election, and one that takes over 24 s does so every time. If only the former
leader can be elected, that takes 3 s longer.

**Test.** `a_leader_whose_heartbeats_arrive_without_its_entries_steps_down`. Without the fix the transaction times out.
