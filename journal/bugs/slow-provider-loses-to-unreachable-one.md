# A new bucket could get an unreachable provider in place of a slow one

Status: fixed. Rank 4.

**Found by** `device_selects_the_providers_that_it_can_reach`. It selected the blocked provider in two runs on a loaded machine.

**Cause.** A probe was given up after 2 s. If a healthy provider also took that long, the selection chose between the two at random.

**Fix.** Probes keep running. If the best three include a provider that has not answered, and another probe may still succeed, the selection waits for that. That alone left 6 failures in 32 loaded runs, so a failed probe is also tried up to four times. Repeating only those that had timed out was not enough: a starved provider also closed handshakes early.

At a load average of about 1,400, 13 of 32 copies on 4 cores failed again, against 0 of 164 at 350 to 950. The cause is unknown. Each ended within 17 s, too early for four handshake timeouts, so the ledger had probably
listed a starved provider as offline, which leaves only three candidates. The assertion now prints the statuses.

**Cost.** The creation of a bucket can wait for up to four attempts of a probe, in place of 2 s. That was not measured.

**Test.** `device_prefers_a_slow_provider_to_an_unreachable_one` in `bucketlog-provider/tests/provider/reachability.rs`.
