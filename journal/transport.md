# TLS identities and ledger failover

## Identity

**Problem.** Nodes are known by Ed25519 keys, with no certificate authority, and stock gRPC clients must be able to
connect.

| Option | Result |
|---|---|
| Ed25519 certificates or raw public keys | Not tried, on the expectation that stock gRPC libraries do not negotiate them. |
| A per-process P-256 certificate, with an extension signed by the identity key | Chosen. The identity key signs only domain-separated digests, never a TLS transcript. |

Checked once with Python's grpcio 1.86.1: the script fetched a ledger node's certificate with `ssl`, verified the
extension with `cryptography`, used the certificate as its only root with `grpc.ssl_target_name_override`, presented
its own bound certificate, and got an answer to `GetStatus`. This is not yet a committed test.

The server runs hyper's HTTP/2 connection directly instead of tonic's `Server`. Dropping one future then closes every
connection, which a provider needs in order to restart in-process, and each connection gets its own memory budget.

## Unsent responses

A permit that a handler releases on return bounds nothing: the encoded response waits in the HTTP/2 send buffer for as
long as the client does not read, on up to 4,096 streams. So the permit moves into the response's `Bytes`, and is
released when h2 drops them. In the test, a client opens 200 subscriptions to a 1 MiB blob and reads none; the provider
reads at most 32 responses from disk, 16 for the client's window and 16 for its own buffer.

## Ledger failover

**Problem.** A paused leader accepts a call and never answers, and keepalive takes 8 s to notice.

A short per-attempt timeout would cancel and repeat calls at a leader that is only busy. The client instead leaves the
call in flight and tries another node every 200 ms. A follower's redirect to a node that already has the call is
ignored, so a busy leader gets one copy. The failover time has not been measured.

## Peer links

**Problem.** With 60 providers a link carries one or two messages per packet, and tonic, hyper and h2 took 7% of the
providers' CPU, plus a share of the copies and task wake-ups. The starting design's figures, which showed no difference
from plain frames, were for one busy connection with warm caches.

Links are now length-prefixed frames on a TLS connection, selected by ALPN on the same port. All TLS sockets also read
through a 32 KiB buffer, because rustls reads 4 KiB per call. Together, at 40,000 writes/s on a shared 32-core machine,
one run each: 547 µs of server CPU per write before, and 484 µs after. The two changes were not measured separately.
Client calls and bulk copies stay on gRPC.
