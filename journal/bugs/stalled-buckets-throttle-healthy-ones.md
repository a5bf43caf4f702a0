# Buckets without a quorum delayed the same client's healthy buckets

- **Found by** an independent model-run test. It was a regression of [the throttle for outages](../outage-backlog.md), and was never released.
- **Symptom:** with two of five providers down, appends to a bucket with three healthy primaries took up to 9 s, and fresh reads 11 s.
- **Cause:** the client took one bucket's `NoQuorum` for an outage of the provider. It then sent only its oldest operations, which were all of stalled buckets, and whose refusals renewed the outage.
- **Fix:** a refusal only prolongs an outage in which that provider was unreachable, for at most 10 s and until its first answer. Meanwhile a new operation still tries each connected primary once.
- **Cost:** starting providers get up to three attempts of each new operation.
- **Tests:** `buckets_without_a_quorum_do_not_delay_a_healthy_one`, and the same `_after_an_outage`, in the simulator.
- **Check:** the report's script passes. A debug build at 2,500 writes/s on a busy machine still saved the backlog of a 10 s outage within 13.1 and 13.3 s, against 14.9 s before this fix.
