# The daemon was healthy while a bucket lapsed

**Found by** an independent model-run test.

**Symptom.** After a repair to a higher price, the term shrank to zero without a log line or a 503.

**Cause.** The daemon counted accepted renewals, and ignored the term that they bought.

**Fix.** After each pass it reads the agreements of the buckets that fell short, and reports them. See [renewals by a common date](../renewal-order.md).

**Cost.** Each pass reads the agreements of the buckets that fell short. That was not measured.

**Test.** `daemon_names_a_bucket_whose_renewals_fall_short_and_counts_an_unaccepted_one`.
