# The relay

## Problem

Browsers need a server that turns WebSockets into TCP connections. It has three risks: it can become an open proxy, all its users are one source to a
node, and it is one more thing that fails.

## Destinations

| Option | Result |
|---|---|
| Any address that the ledger lists | Not enough. Registering a provider is open to anyone, so the list can name a mail server or the relay's intranet. |
| Also refuse private IP addresses, after resolving the name once | Protects the intranet, but still sends a user's bytes to any public host. |
| Also a TLS handshake of the relay's own, per IP address and port | Chosen. It costs one handshake per node in 10 minutes. |

The handshake accepts any identity on the network, not the registered one. With the registered key, a second provider that registers an honest one's
address would make the relay try each claimed key. The client checks the key anyway.

The list of providers is kept in a file. Without it, a relay that restarted during a ledger outage would stop writes that need no ledger.

## Admission

The first plan was a limit on each client address's bytes. Arithmetic rules that out as the only defense: a 4-thread node gives one source 0.4 s of
work per second, an invalid append costs 1.3 ms and has about 200 bytes, so 60 KB/s use up the relay's whole share, while an upload needs megabytes per second.
Counting messages does not help either, because one message can hold many requests.

What works without a node's cooperation is a limit on connections per node, because a node reads one source's connections in turn. The relay also
reuses the nodes' `Admission` for rates and for the eviction of connections, which needs no new mechanism and sets no limit while one address is alone.

Full isolation needs the node to know the client. The relay sends a PROXY header to every node, and a node believes it only from `trusted_proxies`.
Sending it only to nodes that accept it would have needed that fact in each relay's configuration. The cost is one `recv(MSG_PEEK)` per connection.
Not built: shares within a source for any claimed address, which would need no trust, but adds a level to every budget.

## Failover

The relay answers the upgrade before it connects to the node. A browser hides an HTTP error from scripts, and Chromium delays all new WebSockets after failed
upgrades, so a dead provider would have slowed the connections to the live ones.

An open WebSocket therefore proves little. A client moves to the next relay when a connection ends with an unanswered request. One rotating index for all nodes was
the first design: a dead provider then keeps moving the healthy ones back to a relay that drops traffic. The index is now per node.

## Libraries

tokio-websockets 0.13 frames the messages, and hyper parses the request. The former's own handshake reads a header of any length, and has an `expect` on a URI that
only httparse has accepted. It also queues pongs without a limit, so the relay flushes after each control frame.

## The cost of a save

**The required 80 µs is missed.** A release build with one thread took 175 µs per save for 12 browsers and 209 saves a second, and 413 µs for one tab. Both are single runs on a loaded machine, and the relay was only 4% busy.
In a profile of 179 samples, 70% were system calls: 30% `send`, with loopback's receiving side, and 23% `epoll_wait`. A save is six messages of 29 µs, of which four cancel and renew the subscription. Two messages would take an estimated 58 µs.

| Not built | Cost |
|---|---|
| Delay the renewal while the user types | It delays other devices' changes. |
| Keep the subscription | The device downloads each of its own entries. |
| Send no credit for an empty first response | It saves only one message. |
