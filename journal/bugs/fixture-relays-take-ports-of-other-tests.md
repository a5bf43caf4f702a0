# The relays of a fixture needed ports that other tests could take

Status: fixed. It affected only tests. Two loaded runs of the end-to-end tests showed it.

**Symptom.** The three tests of `devices::upgrade` failed with "Address already in use" for port 19739 or 19741.

**Cause.** The nodes of `access-0.4.tar.gz` have their own loopback address, but its relays were recorded on 127.0.0.1, in the range from which every other cluster takes its ports.

**Fix.** The tests move the relays to the nodes' address after they have unpacked the fixture. Their assertions are unchanged.

**Cost.** None.
