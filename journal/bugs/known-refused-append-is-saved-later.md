# An append that got a final refusal was saved after a later grant

Status: fixed. Rank 2. Found by an independent model-run test.

**Symptom.** A read-only guest appended while its large packets to one primary were dropped, and got `Refused`. The owner granted write access, the link recovered, and the entry was saved 1 s later.

**Cause.** Two refusals for 1 s were final, although the request to the third primary was still in transit. A refusal for the quota or the term, followed by a purchase, had the same effect.

**Fix.** The client records each primary that may hold the entry. A refusal that a grant or a purchase can end is final only once all of them have declined it. After 4 s the append ends as `Unavailable`,
with the cause `UnconfirmedRefusal`. A primary that the client cannot connect to gets no request, and so delays nothing.

**Rejected by reading.** A key without write access cannot save a withdrawal. Resetting the connection does not recall what a paused primary or a proxy has received, and a browser cannot do it.

**Cost.** Beside a primary that takes requests and does not answer, such a refusal takes 4 s instead of 1 s, and counts as worth retrying.

**Limits.** A dishonest primary can refuse an entry, keep it, and submit it after a grant. An honest one that keeps an entry [now says so](deferring-primary-saves-refused-append.md).

**Test.** `refusal_by_two_primaries_is_unconfirmed_while_the_third_may_hold_the_entry`.
