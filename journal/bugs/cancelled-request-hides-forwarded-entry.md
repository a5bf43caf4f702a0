# A refusal was final although a cancelled request could have left a forwarded copy

Status: fixed. Rank 2. Found by a model-run review, and reproduced against mock providers.

**Symptom.** Primary A forwards an entry to B, and does not finish the request in 4 s. The client cancels and repeats it. A and C then refuse the entry, while B is overloaded or refuses the connection.
The append ended with a final refusal, although B could save the entry after a grant or a purchase.

**Cause.** Only the `Queued` answer to the first request would have named B, and the client discards that. A stops naming B once B has confirmed the delivery.

**Fix.** When the client replaces a request that it has sent, it counts both other primaries as holders until each has refused the entry. Its other cancellations either leave A a holder, or end an upload that never completed.

**Cost.** A refusal after such a repetition is reported as unconfirmed while the third primary gives none.

**Test.** `refusal_is_unconfirmed_if_a_cancelled_request_may_have_left_a_copy_at_an_overloaded_primary` failed without the fix.
