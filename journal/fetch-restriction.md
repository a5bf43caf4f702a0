# Keeping a provider from fetching on demand

## Problem

With an unrestricted `Fetch`, a primary that stores nothing answers every audit in one extra round trip. The serving
primary must tell that from catch-up, with no state per bucket and no work on the write path, and must never block a
recovery.

## Options

| Option | Why not |
|---|---|
| Refuse while the caller has an open challenge | Peer audits come from the third primary, which the serving one does not see. The cheat passes all of them and is never challenged. |
| Serve each range once | One fetch per sampled entry is all that a cheat needs. It also takes state per bucket. |
| Refuse what the caller has co-signed | A cheat never co-signs, and a stored checkpoint has only two signatures. |
| Serve only rounds that the ledger decided | A cheat can withhold its votes, which sends every round to the ledger. |
| Serve by age, and ask the ledger about anything older | Chosen. |

An entry's age comes from the journal position of its first checkpoint, and a list of (time, position) marks in memory.
After a restart of the serving primary every entry looks new for 10 s, which errs towards serving.

The ledger is asked instead of followed. Declarations in the feed would race with the fetch, would need persisting, and
would expire by ledger time, which a provider with a wrong clock does not know. A query has none of these problems, and it
happens only for old entries.

## Honest providers that lag

Age alone refuses a provider that was down for a minute. The first idea let it defer a challenge and fetch freely
meanwhile, which is exactly the cheat's loss declaration after a challenge. Time and bytes are now granted separately. A
lag period delays challenges, and opens only the entries that were saved since the lag began. A cheat that declares a lag
gains at most an hour, and no byte older than 70 s.

If all of that still refuses an honest catch-up, the provider declares the range and pays. The precision of the rule
therefore affects only a fee, and never whether a recovery finishes.

[conclusive-audits.md](conclusive-audits.md) later narrowed these permissions.
