# A ledger leader at a new address is unreachable with the old network.json

Status: open. Rank 3. Promises: L3, L5, W5.

**Found by** an independent model-run test of the ledger nodes.

**Symptom.** A node that was replaced at a new address wins an election. Until the next one, holders of the old file commit no
transaction and healthy providers are marked offline, with `/health` at 200.

**Cause.** `Node::execute_transaction` does not forward. `create_redirect` names only the leader's index, which
`LedgerClient::call_nodes` resolves in its own genesis file.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/3-ledger/moved-ledger-leader-unreachable.py).
