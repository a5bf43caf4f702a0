# Batches of empty appends took 60 times their counted memory

Status: fixed. Rank 1. Promises: I3.

**Found by** an independent model-run test of the provider service.

**Symptom.** 24 MB of requests on 1,500 streams added 1.5 GiB to a provider.

**Cause.** A batch counted with its encoded length, while its decoded list waited for the address's rate.

**Fix.** `take_append_batches` also reserves the list's capacity. The same input now adds 194 MiB, of which 127 MiB are counted,
and the rest is refused.

**Failed attempts.** A first test watched the `client_request_bytes` gauge of a running provider. It passed without the fix, and
was replaced.

**Cost.** One more reservation per batch of over about 150 requests.

**Test.** `held_batches_of_empty_appends_count_with_their_decoded_size`. Without the fix one connection exceeds its 128 MiB.
