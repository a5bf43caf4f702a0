# A ledger leader at a new address is unreachable with the old network.json

Status: fixed. Rank 3. Promises: L3, L5, W5.

**Found by** an independent model-run test of the ledger nodes.

**Symptom.** A node that was replaced at a new address wins an election. Until the next one, holders of the old file commit no
transaction and healthy providers are marked offline, with `/health` at 200.

**Cause.** `Node::execute_transaction` does not forward. `create_redirect` names only the leader's index, which
`LedgerClient::call_nodes` resolves in its own genesis file.

**Fix.** A caller whose call to the leader fails, or has no answer for 1 s, names that node in `unreachable_index`, and a current
follower forwards the transaction. So a node that serves a feed can also commit. Forwarding every transaction was rejected:
callers would stay with a follower, and each hedged call would reach the leader.

**Failed attempts.** None.

**Cost.** Such a caller pays one more hop, and about 1 s once every 30 s while the leader is silent. Providers and clients of
earlier releases do not ask for forwarding. The node protocol has one more request.

**Test.** `a_caller_that_reaches_only_followers_commits`. Without the fix the first transaction times out.
