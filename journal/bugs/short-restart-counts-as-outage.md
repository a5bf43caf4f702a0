# Provider restarts of 4 to 5 s can count as outages

Status: fixed. Rank 4. Promises: U4.

**Found by** an independent model-run test of the ledger nodes.

**Symptom.** About a third of restarts that take 4.4 s raise the provider's outage count, despite the documented limit of 5 s.

**Cause.** `expire_heartbeats` measures 5 s from the last heartbeat, which can precede the stop by 1 s. `post_anchors` sends none
at shutdown.

**Fix.** Under rules version 3, an outage and its downtime are recorded after 6.5 s of silence: the 5 s, the anchor interval and a
margin. A provider still becomes `Offline` after 5 s, so its peers react as soon as before.

**Failed attempts.** None.

**Cost.** A silence of 5 to 6.5 s leaves no outage on the track record.

**Test.** `a_restart_of_under_5_seconds_is_no_outage`. Without the fix a silence of 6 s counts.
