# Signed against MAC-authenticated votes

## Problem

A round took 12 Ed25519 verifications on the providers: the writer's signature 3 times, the proposer's vote twice, the two
followers' votes at the proposer, each follower's vote at the other follower, the proposer's co-signature twice, and one
follower's. With 60 providers few of them share a batch signature. They were a quarter of the providers' CPU.

## Options

| Option | Verifications | Outcome |
|---|---|---|
| Verify every vote. Commit `721cc8d` is the last with this. | 12 | |
| Sign votes only when the ledger needs them | 6 | Rejected. A proposer's vote is the receipt, and a follower that crashes after a MAC-only vote leaves nothing to submit. Signing costs almost nothing, since a batch is signed anyway. |
| Followers send their votes to each other over TLS | 8 | Rejected. Two more packets cost more than two verifications. |
| **Keep signing. The proposer relies on TLS, and relays a MAC between the followers.** | 8 | Chosen. |
| Also skip the proposer's vote at the followers | 6 | Not built. A cheat could give two followers different proposals with false signatures, after which neither could yield or submit. [No voting rule can repair that](signatures.md#verifying-fewer-signatures). |

The MAC is keyed BLAKE3 over the voter, its incarnation and the value. Its key is exported from the TLS session of the
followers' own link, so there is no key exchange to write and the proposer never learns it.

No voting rule changes: a direct decision needs authentic votes, not transferable ones. Three things keep progress:

- A vote's signature is verified before it goes to the ledger or to a peer.
- A follower that gets a wrong MAC submits the round at once. Otherwise a cheat could add a retry interval to every round.
- Retries carry the signature, because a replaced link has another key.

The simulator's adversary sends false MACs and falsely signed votes.

## Measurements

Three alternating runs each on a 32-vCPU AMD EPYC virtual machine, with 60 providers and 200,000 buckets, before the current
[step pacing](step-pacing.md). The machine was saturated in all of them.

| Offered rate | Figure | Signed | MAC |
|---|---|---|---|
| 40,000/s | Server CPU per write, µs | 527, 562, 554 | 505, 531, 550 |
| 60,000/s | Server CPU per write, µs | 519, 486, 524 | 455, 432, 474 |
| 60,000/s | Saved per second | 39,100, 47,100, 41,700 | 47,300, 48,900, 45,200 |

The medians fall by 4% and 12%. Only the second is outside the range of the signed runs. At 60,000/s both versions were
overloaded, and each run reported 3 to 100 violations whose kind was not recorded. That build had no admission by latency,
which [overload](first-release-faults.md) runs later showed to be necessary.
