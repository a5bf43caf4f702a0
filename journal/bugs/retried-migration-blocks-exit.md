# An owner that repeats a stalled migration keeps an exiting provider from leaving

Status: fixed. Rank 3. Promises: O11, M11, M12.

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The owner repeats `migrate` to a provider that copies nothing. An exiting primary still holds the bucket after 240 s.

**Cause.** Each request could replace the repair, and each timeout doubled the next one.

**Fix.** Once a requested migration has been aborted while a repair was due, further requests in that epoch open the repair and are rejected. They are
accepted if no repair can open.

**Failed attempts.** Rejected without being built: refusing only the destinations that have failed. An owner can name others, or cancel before the
timeout.

**Cost.** One table. An owner that cancels such a migration waits for the repair before the next one.

**Test.** `only_one_failed_request_takes_precedence_over_a_possible_repair`.
