# Ledger: a majority's signatures, and changes of the nodes

## Problem

The network ID was the hash of five keys that could never change. A lost key cost one node of redundancy for good. One stolen key signed any record:
a verdict, a bucket's primaries, or a closure, which a primary could then "restore" to delete the bucket. The two problems are one, because removing a key
is worth nothing while a verifier with only the genesis file still accepts that key alone.

## Who signs a head

| Option | Result |
|---|---|
| A threshold signature under one group key | Constant size, and no chain. It needs distributed key generation, resharing at each change and two rounds per signature, and verifiers in other languages could not tell who signed. Not built. |
| Four of five | Also prevents two conflicting heads with one dishonest node, but proofs would stop with two nodes down, which Raft tolerates. |
| **Three of five Ed25519 signatures** | Chosen. A node already asked the others for their root before it signed, so the answer now includes a signature, and there is no new round trip. |

The parts of a certificate sign version 2 of the message. Under version 1, each would be a valid old-style proof, and a node could no longer sign a root
before it knows that the others agree.

A fresh read with a primary down has a statement of the ledger too. Leaving it with one signer would have let any retired key, with one lying primary, prove a stale read
for good. Three nodes cannot sign one value without retries, because a busy bucket advances between their reads. So each signs its own linearizable answer, and the
highest counts. The three read at the same time, and this replaces the wait for a confirmed head.

## Old proofs

A new forgery in the old format cannot be told from a real old proof offline. So it is accepted only in a file, never from a node, and `verify` names what the file rests on.
A warning is no protection, so new genesis files also set `requires_majority`, and refuse that format. It is outside the network ID, so an old network can adopt it.
A profile replaces its stored proof when it next builds a file, and a provider fetches its stored lookups and closures again. The ledger restores nothing from an old proof.

The first draft of archive version 4 hashed the current first line into the copies of every archive, which would have made each archive of 0.3 invalid. Reading found it before a test ran.

## Where the chain lives

| Option | Result |
|---|---|
| In the genesis file | Every verifier needs a new file after each change, including a third party with old evidence. |
| As records in the history | A proof then needs one more inclusion proof for each change, and a head of each old configuration. |
| **In every certificate** | Chosen. Verification stays a function of the file and the genesis keys. |

A link holds keys and a hash of the addresses. The first design left addresses unsigned, since TLS checks keys. But a retired key could then hand a returning device a valid chain
with dead addresses, which the device would store. With the hash, a membership proves itself, so any key may announce one. That is also how a node that was cut off learns
of nodes that it would otherwise refuse.

Addresses in a local file apply until a change names that node. Letting the later configuration win for all nodes would have undone every edit that an operator had made to move one.

Each response carries the configuration's number. Fetching only after a failure would strand a device whose preferred node is replaced last.

## Consent

Using the operators' signatures as the link would save a step. But an operator who consents to one change, withdraws, and consents to another has signed two configurations with one number.
So consent is a row in the state, and nodes sign a link only after the log has made the change irrevocable. Consent arrives over the Raft service, where TLS has authenticated the
node's key, so it needs no transaction format and no protection against replay.

The leader derives each step from the applied state (`raft/reconfiguration.rs`). openraft's `change_membership` takes two steps in one call, and leaves the joint roster in place if its caller dies.

## Rejoining during a change

A starting node's disk may predate any number of changes, so it does not know whom to survey. The barrier needs no change. The survey now asks every node of the highest reported log's
rosters, from the last one that any node knows to be committed. Three further rules came from working through the model:

- **Learners are surveyed.** A learner can hold a joint roster that nobody else has, and campaign with a forgotten vote. Forbidding that campaign deadlocks a ledger that grows from one
  node. So the leader adds a learner only once it answers, and a mistyped address blocks no restart.
- **A leader never removes itself.** It could count a forgotten acknowledgement after the survey has stopped asking it. It resigns first, which costs one election.
- **A node is not sent its own removal,** and does not campaign without being in its own last roster. It could otherwise hold the longest log, refuse every candidate, and be unable to stand.

Each roster also triggers a snapshot. Without one, a restart would forget that the removal is committed, and wait for the removed node.

`cargo test -p bucketlog-ledger --lib rejoin -- --include-ignored --nocapture`, with node 0 as the first leader:

| Change | Starts at | Elections | Restarts | States | Result |
|---|---|--:|--:|--:|---|
| 0, 1, 2 to 0, 1, 3 | The learner | 1 | 1 | 6,705,257 | Safe |
| 0, 1, 2 to 1, 2, 3 | The learner | 1 | 1 | 4,766,526 | Safe |
| The same, with one more entry | Joint consensus | 1 | 1 | 3,676,052 | Safe |
| 0, 1 to 0, 1, 2 | The beginning | 1 | 1 | 304,605 | Safe |
| 0, 1, 2 to 1, 2 | The beginning | 1 | 1 | 91,842 | Safe |
| 0 to 0, 1 | The beginning | 2 | 2 | 91,953 | Safe |

Five mutations lose a committed entry: surveying the disk's own roster, omitting the leaving node, omitting the learner, a leader that removes itself, and skipping joint consensus.
The search found the third only after 251 million states and over 20 minutes, so its test is one written schedule. The model has one change,
at most four nodes in it, and no liveness property. The last of the three rules is argued, not checked.

## Cost

The fastest of 300 verifications of one record proof, in the test profile on a busy machine. Its path has three hashes.

| Proof | Bytes | First verification | With cached signatures |
|---|--:|--:|--:|
| One signer, as in 0.3 | 386 | 27 µs | |
| A majority | 525 | 81 µs | 1.8 µs |
| After 5 changes | 2,525 | 470 µs | 4.7 µs |
| After 20 changes | 8,525 | 1,638 µs | 15 µs |

The rest is counted from the code, not measured:

- A device's first write still makes one ledger call. The four proofs of its lookup share one certificate, on the wire and in verification. It also reads one key of its state store, and fetches a later membership in the background.
- A ledger-decided round has no head in it, and is unchanged. After the first change, each response has one more header.
- A head costs each other node one signature, and the collector two verifications, at most 200 times a second.
- A batch of progress queries is read and signed by three nodes instead of one. Each answer that reaches a device has three paths and signatures, and the chain.
- A provider's first ledger call after its start waits for a majority's membership: one more round trip, or 2 s if most nodes are silent.

## On real processes

`all_five_nodes_are_replaced_under_load_with_a_crash_after_each_step` keeps one primary down, so the ledger decides every round and signs every fresh read. After each step it
kills, in the five replacements: the leader; all nodes; the new node, whose disk it empties; a follower, whose disk it rolls back to before all changes, while the old node is dead; and the old node with
the leader. It reacts to the leader's log, so a kill lands within some milliseconds of a step, not at a fixed instruction. One run had 7,898 writes with a fresh read each, 7,864 decided rounds and 733 new buckets, and none failed.

The first run of these tests found one bug. The SDK stored the membership in its state store, but commands such as `account` and `init` use a client without one, so they forgot the new nodes.
The CLI now keeps one file in the profile for all commands. The relay's check also failed, because its probe expected a TLS alert; it now makes a handshake.

## What remains

- A current key that reaches the other nodes can send them entries as a leader, and they will sign the result. Closing that is Byzantine consensus.
- A majority of a former configuration's keys signs in its name for good. Forward-secure signatures would limit that. Today operators delete retired keys.
- A device that only talks to providers learns nothing. Providers could pass the membership on, since it proves itself.
- After `--accept-data-loss` to a log from before a change, Raft had the earlier nodes while callers knew the later ones. That was [a bug](bugs/resume-undoes-change-of-nodes.md), which has since been fixed.
