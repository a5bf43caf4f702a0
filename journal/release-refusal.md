# Refusing the programs of earlier releases

## Problem

Six open bugs, three of them wrong answers, needed a program of an earlier release to run against current nodes. Each fix added a rule
for a program that could not be changed. Refusing those programs removes the whole class.

A refusal is useful only if the old program shows it. Its code is fixed, so the refusal has to take a form that it already treats as final,
prints, and does not take as a reason to discard anything.

## Options

| Option | Result |
|---|---|
| Rename the device's ALPN name, and nothing else | The old program gets a TLS alert, counts the provider as unreachable, and retries for 10 to 22 s. Its error does not mention an upgrade. This is what a current program gets from an old node, where we control the text. |
| Answer the old name with `Overloaded` on request 0, which fails the whole connection | Rejected on reading. It has no text, and the old program retries. |
| Complete the old handshake, and answer each request with `Refused(Invalid(text))` | **Chosen.** Three equal refusals end an operation at once, and two after 1 s. The old program keeps its receipts after `Invalid`; it releases them after `Unauthorized`, `Limit` and `Expired`. |
| A version header on gRPC calls | The first plan. An old node ignores the header, so a current client would learn of the mismatch only after its transaction had taken effect. Every client would also need an interceptor. |
| Rename the gRPC package to `bucketlog.v2` | **Chosen.** The version is in each call's path, so neither side executes the other's call. A client in another language only generates its stubs again. |

The path is checked in `serve_call`, before the request is read. Raft's log is never consulted, so replay cannot depend on it. The check also
covers Raft's own calls, the feed, replication and salvage. Links and tunnels only change their ALPN names, because an old provider
already logs the ledger's refusal.

## Measurements

Each release created a cluster with data, which the current build then resumed. The old program ran `init`, `put` (2 B and 3 MB), `ls`, `get`,
`sync`, `sync --watch`, `export`, `append` (2 B and 900 KB), `read`, `prove`, `status`, `audit` and `providers`.

| Caller | Nodes | Result |
|---|---|---|
| 0.1, 0.2, 0.3 | Current | All 45 commands exited 1 within 40 ms and said to upgrade. The current program then used the same profiles. |
| A new provider of 0.1, 0.2, 0.3 | Current | It waits, and logs the same text. |
| Current | 0.1, 0.2, 0.3 | Exit 4 after 10 s for `init` and 22 s for `append`, with a text that says to upgrade the node. The SDK retries, because the other nodes may be current. |

One wrong guess: a ledger node of 0.1 does not answer `UNIMPLEMENTED` to the SDK. It requires a client certificate, and sends that TLS alert
after the client's handshake has completed. `describe_status` recognizes it too.

## Cost

All nodes of a network upgrade together, once. `outdated.rs` has 60 lines that exist only for old programs.
