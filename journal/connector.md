# One connector for every network

## Problem

Three places called `TcpStream::connect`, inside a 5 s timeout that also covered name resolution and TLS. That function tries a name's
addresses one after another. So a silent first address, a slow resolver or a network that needs a proxy stopped every save, where curl connected.
A node that advertised a name also listened only on IPv4.

## Options

**Addresses.** hyper-util's `HttpConnector` has two modes. Its default races the two families but tries the addresses of one family in sequence.
`set_connection_attempt_delay` staggers all addresses (RFC 8305), and was chosen.

**Slow resolution.**

| Option | Result |
|---|---|
| A longer timeout | Rejected on reading. The ledger feed gives a node 1.5 s and a route probe 2 s. A device runs two handshakes at most, so two hung names would also hide the third primary for that long. |
| A cache with a lifetime | Each expiry stalls a reconnection again, and a changed address is late by the lifetime. `getaddrinfo` does not report the record's own. |
| A DNS library | It would bypass NSS, mDNS and a VPN's split DNS, which curl uses. |
| One running lookup per name that outlives its callers, and the previous answer after 250 ms | **Chosen.** With a fast resolver it behaves like no cache. With a slow one, only the first connection waits. |

A failed lookup replaces the previous answer. Otherwise the peers of a provider whose name has expired would keep reaching it, and hide that no new device can.
Lookups have their own threads, because a runtime's shutdown waits for its blocking pool.

**Proxies.** `Matcher::from_env` was the first choice. Its source shows that it ignores a malformed value and connects directly, that an empty
`HTTPS_PROXY` hides `https_proxy`, and that it has no exception for loopback. So we read the variables and call `build_strict`.
The SOCKS client's local resolution blocks the runtime and uses only the first address, so the proxy always resolves, also for `socks5://`.
Its errors drop the cause of a failed connection to the proxy, so we open that socket first.

**Proxies behind TLS.** A `Connector` returned a `TcpStream`, which cannot carry a second TLS session. The options were compared by reading, and not measured.

| Option | Result |
|---|---|
| A task that relays to a loopback socket | Rejected. It keeps the signature, but needs a listener and two more descriptors, and hides the backlog from a link's send window. |
| A boxed trait object | Rejected. Links and the ledger route need the socket itself, and each direct connection would allocate. |
| `Stream`, an enum of a socket and a TLS stream | **Chosen.** A direct connection makes the same system calls as before. A custom `Connector` adds `.into()`. |

`rustls-native-certs` loads the roots, since it honors `SSL_CERT_FILE` on every platform. TLS 1.2 is enabled for proxies, and the nodes' configurations name only 1.3.
hyper-util's `Tunnel` does not flush its request, so it runs outside tokio's scheduling budget, which could leave the request in TLS's buffer.

## Measurements

A device in its own network namespace ran `put` against three providers. One run each.

| Network | 0.3 | Now |
|---|---|---|
| IPv6 is dropped, `--timeout 30s` | Exit 4 after 36 s | Under 1 s |
| IPv4 is dropped, default listen address | Exit 4 after 16 s | 0.12 s |
| Only an HTTP proxy with a password is reachable | Exit 4 after 16 s | 0.04 s |
| The same with a wrong password | Exit 4, `timed out` | Exit 4 after 16 s, `proxy authorization required` |
| The resolver takes 6 s | Exit 4 after 16 s | 6.0 s |
| The resolver takes 12 s, `--timeout 30s` | Exit 4 after 36 s | 12.1 s |
