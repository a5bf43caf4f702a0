# Providers that accept no connection

## Problem

A provider behind a closed port still reaches the ledger, and dials its peers. So it was active, answered 200 on `/health`, and was chosen for
buckets that no device could write to. With three of six providers closed, `put` failed in 7 of 100 new buckets on 0.3, and now in none.

The same kind includes a wrong advertised address, a port that is forwarded to another node, an expired name, and a port that closes later.
It affects every way of choosing providers: `init`, imports, sign-ups, explicit sets and the ledger's repairs.

## Options

| Option | Result |
|---|---|
| The provider connects to itself | Wrong in both directions: it fails behind a NAT without hairpinning, and succeeds behind an external firewall. |
| The provider waits for inbound links | Either side dials, and only while no link is up. A healthy provider may never get one. |
| A ledger node connects to it | Ledger nodes connect to no provider today. One that may not open connections would mark the whole network. |
| Peers report on others | The ledger would have to weigh accusations, which cost nothing. |
| The provider asks peers to connect, and reports on itself | **Chosen.** Peers already dial that address, and a false report harms only its sender. |
| The device probes its selection | **Also chosen.** Only it can see that a provider is unreachable from its own network, such as one with only IPv6. It also covers the seconds before a report. Alone it would not protect repairs or tell the operator. |

The first plan was a vote of three random peers. Registration is free, so someone with many registrations could then have made honest providers
mark themselves, and taken the new buckets. A provider now concludes only after it has asked every connected peer, and one success decides.
It remembers that peer, so the steady cost is one call and one handshake every 10 s.

The first plan also returned the peer's error text, for a more exact status. A provider chooses its own address, so that would have let it
scan a peer's private network. The answer is one bit, and a failure always takes 5 s.

The ledger keeps the fact in the status itself, so no row changes its format. Going offline or registering ends it, and the provider reports again.
No earlier log has the command, so it needs no version of the rules.

## False reports

Six providers and three ledger nodes shared one core under 30,000 appends a second for 35 s, about three times what they saved. No provider's status
changed. Neither did one in 60 s of random faults at 500 appends a second. That is one run each.

## Limits

- A provider without any link has nobody to ask. Only the device's probe avoids it.
- A peer on the same private network, or one that lies, can vouch for an address that devices cannot reach. The device's probe avoids it, and a repair does not.
- Existing buckets stay. The provider still replicates over its outbound links, but a bucket whose three primaries all close their ports takes no writes until one opens.
