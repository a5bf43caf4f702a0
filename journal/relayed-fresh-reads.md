# Fresh reads through one connection

## Problem

A fresh read needs the word of all three primaries, or of two and the ledger. TLS was what authenticated that word, so a device
opened a connection to each, and to the ledger after 50 ms. With a client per device, the ledger was saturated at 1,000
sessions a second while the providers idled. It was also a feedback loop: a slow read added a ledger call.

## Options

| Option | Result |
|---|---|
| Keep three connections, and make them cheap | Not built. Three handshakes per session, and three idle connections per subscriber for a check once a minute. |
| A lease, with which one primary answers alone | Not built. That primary may be the faulty one, and clocks may be wrong. |
| A MAC by each primary, under a key shared with the device | Not built. It saves three signatures, but needs a key exchange with each primary, which costs more than they do. |
| Each primary signs the device's nonce, and one relays the statements | Chosen. The statement is one more leaf in the batch that the shard signs anyway. |

## Decisions

- **The relay has no rule of its own about freshness.** It asks its shard for the same wait that a direct fresh read uses, and signs
  when that succeeds. So recovery, membership and unfinished rounds are handled in one place, and the simulator runs it.
- **With the ledger, both statements must reach its decided round.** The starting design asked this only of the checkpoint, which
  is enough for the log. It is not enough for the policy hash: a lagging honest primary and a liar can agree on a policy that
  the decided round replaced, and a device would then encrypt for a revoked reader. The relay asks a lagging primary again.
- **Different policy hashes do not fail the read.** Otherwise one liar could block every fresh read. The device reads the log instead.
- **The relay verifies its peers' signatures.** Leaving that to the device saves two verifications, about a fifth of an unbatched
  fresh read, by estimate. But one primary's invalid answer would then spoil the proof at every relay, and look like the relay's fault.
- **A statement counts only once the relay's own log reaches its round.** Answers therefore carry no signed checkpoint, which
  would have tripled their size. A round that does not exist only makes the read use the ledger.
- **The ledger is asked after the vote timeout**, which grows with the load, and not after a fixed 50 ms. Each provider has one
  call in flight, so the ledger's cost is bounded by the number of providers, whatever the number of devices.

[device-transport.md](device-transport.md) has the measured cost.
