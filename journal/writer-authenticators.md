# Verifying fewer signatures per write

## Problem

A write costs 3.25 verifications with 3 providers, and 8 with 60. Without AVX-512 that is [89 and 210 µs](write-roofline.md), and batching cannot lower it. Every
guarantee must stay, against one Byzantine primary that colludes with any writer. Below, X is that primary, and A and B are the honest ones.

| Check | Count | Outcome | Count afterwards, at full size |
|---|--:|---|--:|
| The writer's signature at the proposer | 1 | Stays | 1 |
| The same at the followers | 2 | **Replaced by a MAC** | 0.2 |
| The proposer's vote at the followers | 2 | Stays | 1.8 |
| One follower's lock at the proposer | 1 | Stays, but **shares another check** if it can | 0.6 |
| The proposer's co-signature at the followers | 2 | Stays, but **shares another check** if it can | 0.9 |

The last column is estimated. An unsafe build, whose followers only computed a MAC, took 177 and 166 µs per write against 219 and 211, with 3 providers and AVX-512.

## Result

One binary ran with `--keyless-fraction 1` and with the default of 0.1, on an idle 32-vCPU machine without AVX-512, three times in turn. Each cell is the median and the range, per write.

| Load | Keys | Checks | µs in checks | µs of server CPU | Writes/s |
|---|---|--:|--:|--:|--:|
| 3 providers, 4 KiB, 1,024 in flight, 5 s | None | 3.23 | 107 (105 to 112) | 299 (290 to 318) | 33,700 (31,300 to 35,500) |
| | 90% | 1.42 | 53 (52 to 54) | 245 (244 to 254) | 40,300 (38,600 to 41,300) |
| 60 providers, 200,000 buckets, 6 s | None | | | 522 (500 to 526) | 40,000 offered |
| | 90% | | | 492 (471 to 500) | 40,000 offered |

The estimates were 45 and 47 µs, and the gains are 54 and 30. Real devices and real sizes were not measured with and without keys.

## The first design, and why it fails

The writer sends a MAC for each primary beside its signature. The proposer verifies the signature. A follower accepts a valid MAC or a valid signature, and
accepts a proposal that the ledger has decided without either. That has three faults.

**It can block a bucket for good.** The model found this schedule, after B had used its own ballot:

1. A writer gives X an entry with an invalid signature and a valid MAC for A only. X proposes it, and A votes.
2. X registers a new incarnation, so the ledger refuses its vote, and falls silent.
3. B cannot authenticate the entry, so the proposal never has two supporters. A may yield only if both peers voted for another proposal.

The owner then cannot revoke that writer or migrate, since both need a round. Today B would support A's offer.

**X alone can make a salvage lose a saved write.** With a MAC of only the entry's ID, X can corrupt an honest writer's signature, and both followers store that. If one of them is
later the only survivor and lacks the checkpoint, `verify_candidate` in `archive/salvage/tail.rs` discards the whole proposal. With a writer's help, X can do the same to honest entries that share its round.

**X can obtain the other primaries' keys,** if a signed append or any replayable request is what authenticates a writer. X holds the writer's signed entries, and could then forge writes.

## Rules

### Keys

```text
secret        = keyed_hash(derive_key("bucketlog/derived-secrets/1", the provider's seed), a tagged hash of the network)
writer key    = keyed_hash(secret, the writer's public key)
authenticator = the first 16 bytes of keyed_hash(writer key, entry ID || the 64 bytes of the signature)
```

All three are BLAKE3, and the comparison takes constant time. A provider stores nothing, and its keys survive a disk loss. The authenticator covers the signature, so only a writer can
pair a valid one with an invalid signature. It exists only for a signature of one entry, whose path is empty.

| Message | Change |
|---|---|
| `Request::GetWriterKey { writer, signature }` | New. The writer signs the digest of `bucketlog/writer-key/1`, the network, the provider's ID and 32 bytes exported from **this TLS session**. It costs a device no round trip, since it follows the first append. |
| `Response::WriterKey([u8; 32])` | New. The provider checks only that signature, and charges it as a read. A key grants no permission. |
| `Request::Append` | Gains three authenticators, in the order of the primaries that the device knows. Zeros stand for a missing one, because an `Option` of one byte would take 17 in memory. A wrong order costs only time. |
| `Message::Forward` | Carries the same for each entry. |
| `ProposeMessage` | Carries one authenticator for each entry, for its recipient. Only a proposer sends them. |

Authenticators are no part of `SignedEntry`, and are never journaled. After a restart a proposer sends none. gRPC has none.

A device asks a primary only when it is connected to it anyway. Leaders rotate, so it has all three keys after 5.5 sessions on average, and each key saves its own check meanwhile. It stores
a key encrypted under the writer's seed, because a stolen key would let X forge that writer's blobs. It sends no authenticators with a signature that covers several entries, as an import's does.

### Acceptance

1. **The queue holds only entries with a verified signature.** `Append` and `Forward` always verify it. So whoever proposes an entry, first or after a takeover, has verified it.
2. **Every other check stays,** for every proposal: the blob's hash, the policy, the limits and the duplicate check.
3. **An entry of any kind but `Blob` needs a valid signature.**
4. **A primary skips a blob's signature only if it has verified the proposer's vote, of any incarnation, and also has one of:**
   - a valid authenticator for that entry;
   - the other follower's verified vote for the proposal, of any incarnation;
   - the ledger's decision for the proposal.

   A proposal in the primary's own name never qualifies. Otherwise it verifies the signature, as today.
5. **It stores the proposer's vote with the candidate, and sends it with every offer.** `to_pending` and `third_vote` do that today. It is now required.
6. **A missing or wrong authenticator is no fault,** of the writer or of the proposer.
7. **A salvage accepts a candidate's blobs without their signatures** if the response has the proposer's verified vote, and the proposer and the responder are two different primaries of the proposal's epoch.
   `PendingResponse` gains that vote. `AppendRules` still applies.

`ballot.rs` does not change. `select_blob_evidence` in `bucket/validation.rs` is rule 4, and `HeldCandidate::verify_entries` is rule 7.

Building it added two rules. A signature's path has at most 10 hashes also where it is not verified, or one relayed proposal could make a follower store megabytes. And a salvage takes the primaries from the epoch of
its head, since the proposal's own field could name an old epoch in which both signers are faulty.

**No forgery.** Take the first honest primary that supports a proposal. The other honest one has not voted, and the ledger, which needs two supporters, has not decided. So it has verified
a signature or its own authenticator, and X can compute neither. In rule 7, the responder or the proposer is honest.

**Progress.** An honest proposer's signatures are valid everywhere, so a writer alone changes nothing. If X proposes, only a first vote can bind A, and A's offer then has both votes, which B accepts.

### The rest of the protocol

These are argued from the code.

| Feature | Effect |
|---|---|
| Takeover, lost proposals, a former primary's receipts | None, by rule 1. Only a primary's own proposals return to its queue (`restore_round`, `keep_lost_proposal`). |
| A decided proposal | The answer to `Request` is an offer, which has the proposer's vote. |
| Catch-up, migration, repair | None. They verify ranges against checkpoints, and those have no writers' signatures. A seal has no entries. A new primary gets signatures until the device has its key. |
| Recovery | None for the log. A recovered primary may need the decision in rule 4, since the other follower can have yielded on its lost vote. |
| Revocation | None, by rule 2. The remedy for a leaked key is to revoke the writer, as for a leaked signing key. |
| Replay, collapse | An authenticator can be replayed exactly as a signature can. The duplicate check and the horizon refuse both. A collapse entry is signed, by rule 3. |
| Export, its verifier, import | None. Neither a log nor an archive has writers' signatures. A salvage needs rule 7. |
| Receipts, disputes, evidence | None. A dispute has the header and the proposer's vote. An honest proposer issues receipts only for signatures that every honest primary accepts. |
| The store | A staged entry's signature may be invalid. Nothing in the store verifies it. |
| Two colluding primaries | They can already checkpoint a forged blob, which the third copies. Now the third may also vote for it. No verdict depends on who wrote a blob. |

One property is weaker: a saved blob may never have had a valid signature, if its own writer and X arranged that. No proof or archive claims otherwise today. A future proof of authorship would have to undo this design.

## What the model checked

The [round model](../crates/bucketlog-sim/README.md#model) has the option `--entry-rule`. Each of X's two proposals is signed, only
authenticated, or forged, in all nine combinations, and X supplies either follower's authenticator at any time. A new invariant is that no honest primary supports a forged proposal.

| `bucketlog-sim model --byzantine` with | Rule 4 | Result |
|---|---|---|
| `--rounds 1 --entry-rule complete` | As above | Passes, 118,669 states |
| `--rounds 2` | The same | Passes, 2,553,778 |
| `--rounds 3 --values 2` | The same | Passes, 16,234,804 |
| `--rounds 1 --disk-losses 1` | The same | Passes, 8,134,051 |
| `--rounds 1 --entry-rule no-follower-vote` | The first design | **Blocked** in 5 steps, although A may submit X's stored vote |
| `--entry-rule no-decision` | Without the ledger's decision | **Blocked**: A yields on an authenticator, and the ledger decides. |
| `--entry-rule one-vote` | The proposer's vote alone | **Forged** |

Two guesses were wrong. The second design dropped the ledger's decision as redundant, and accepted an authenticator only for a first vote. It passed without disk losses, and blocked with one. The third kept
that restriction, which was believed to be necessary. The model passed without it, so it is gone. Neither of those two variants is kept.

The model omits rules 1 to 3, 6 and 7, the keys, epochs, and proposals that mix kinds of entries.

## What the simulator checked

Seeds from 2,000,000,000,000 on add three attacks: a colluding writer that pairs an invalid signature with any subset of valid authenticators, often followed by a new incarnation; corrupted signatures beside the original
authenticators; and forged entries. The checker requires that an honest primary supports no forged entry, and an invalid signature only of a blob, as a follower, with the proposer's vote on its disk.

| Options of `bucketlog-sim run` | Seeds, all passed | Honest votes and yields for an invalid signature |
|---|--:|--:|
| The new range | 60,000 | 208,388 |
| With `--migrations` | 15,000 | 27,568 |
| With `--collapses`; and `--migrations` | 10,000; 5,000 | 30,883; 8,629 |
| With `--slow-links`; and `--migrations` | 3,000; 2,000 | 11,103; 4,162 |
| Seeds from 0 | 5,000 | 0 |

They ran on the commit "Let a voter's clock be two hours slow for a collapse horizon", before its rebase. Earlier runs failed, and none because of authenticators: 2 in 15,000 for a
[withdrawal](bugs/append-after-revocation-is-saved-twice.md) in a partly copied round, and about 1 in 500 with collapses for [slow clocks](bugs/fast-ledger-admits-future-horizon.md).

The scripted tests are in `tests/simulation/authenticators.rs`. They catch each of the 24 mutations of rules 1 to 5 and 7 and of the keys. The clause "never in the primary's own name" has none: a primary never
receives its own vote, so the next clause implies it.

## Deferred checks between providers

The idea was to authenticate a statement by its link, and verify its signature later or on first use. No such check can be dropped.

| Deferred check | Result |
|---|---|
| The proposer's vote, at a follower | **Blocks.** X sends A and B different proposals with false signatures. Neither can show the other both votes, so neither may yield. `--entry-rule unverified-proposer` finds it in 2 steps. |
| The co-signature in a checkpoint, at a follower | No fork, since the lock key shows both followers' votes. But X can give the device a valid checkpoint and both followers false ones. They end the round and drop their votes, and no honest node can prove a saved write. Argued. |
| The lock, at the proposer | Safe only if both locks open and both are stored, since one is honest. The device, each read and each dispute answer must then find the valid one. That is a new stored format for at most one check. Argued, and rejected. |

Three changes lower the cost without touching a rule. These were the estimates; [the first two are built and measured](shared-signatures.md).

- **Sign a checkpoint again when it is sent.** A checkpoint waits up to 25 ms for other traffic to its follower. If that traffic is signed, the proposer adds the checkpoint's statement to the same batch,
  and sends that signature instead of the first. The follower then verifies one signature for both. It is the same statement, in the same start of the process, for a checkpoint that the proposer has committed, and the lock
  does not name the proposer's signature. Primaries already hold different signatures of one checkpoint. An estimated 57% of checkpoints find such a batch at full size, and 82% would in 50 ms.
- **Use the lock whose batch is already verified.** A follower's batch often has a proposal for the proposer too. `commit_with_lock` tries a cached signature first, and `is_preferred` only breaks the tie. The first stage of a
  step must then not verify the preferred one in advance. An estimated 36% of rounds have such a lock.
- **Delay a received checkpoint, and not only its check.** It waits unhandled for a fuller batch, for at most 25 ms, and not at all once its bucket has other input. To the protocol that is network delay. It helps only while batches are under 8.

## Rejected

| Option | Reason |
|---|---|
| The proposer relies on its MAC too | Its vote is a receipt. A writer could make it issue one that no follower accepts, and then dispute it. It could also block the proposer's one ballot. |
| Keys from a static Diffie-Hellman exchange | No message is needed, but each primary pays a scalar multiplication for each writer that it has not cached. Most writes reach an idle bucket. |
| Keys that one primary relays, encrypted to the writer | A device would have all three after one session. It needs a second encryption scheme and a peer message, so it is worth building only if real devices lack keys too often. |
| A MAC in place of the blob's hash | A writer could then give followers blobs that do not match the header. |
| More TLS resumption | It is [built](device-transport.md). It saves 7 of a handshake's 101 µs, which is 1 µs per write. |

Benchmarks must leave a tenth of the devices without keys, and also report the figure with none.
