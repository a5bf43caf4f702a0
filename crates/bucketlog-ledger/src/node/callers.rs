//! Gives ledger nodes, providers and clients separate pools at the listener.

use bucketlog_proof::PublicKey;
use bucketlog_rpc::{CallerClass, ConnectionHandler};

use super::Node;

impl ConnectionHandler for Node {
    fn classify_caller(&self, caller: &PublicKey) -> CallerClass {
        let find_provider = || self.get_replica()?.publisher.get_state().view().get_provider(caller).ok()?;
        if self.is_ledger_node(caller) {
            CallerClass::LedgerNode
        } else if find_provider().is_some() {
            CallerClass::Provider
        } else {
            CallerClass::Client
        }
    }
}
