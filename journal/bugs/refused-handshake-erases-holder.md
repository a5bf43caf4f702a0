# A refused handshake erases a holder of the entry

Status: fixed. Rank 2. Found by a model-run reading of the client, and shown on virtual time, not on real processes.

**Symptom.** A primary names a peer that holds a forwarded entry. That peer refuses the client's handshake because of overload, and the other two then refuse the append. The client reports a final refusal, although the holder may still save the entry.

**Cause.** Each refused attempt subtracted one copy of the entry, but an attempt adds its copy only when it is sent.

**Fix.** An attempt that is refused before it is sent leaves the count unchanged.

**Cost.** None. Such an append ends with `UnconfirmedRefusal`.

**Test.** `refusal_is_unconfirmed_while_a_holder_of_the_entry_refuses_handshakes` failed without the fix.
