//! Finds a node that has moved, without a restart of this one. A restart can cost the ledger its majority.

use std::sync::Arc;
use std::{fmt, io};

use bucketlog_proof::{Genesis, PublicKey};
use bucketlog_rpc::{Connector, Stream, SystemConnector};
use futures::future::BoxFuture;
use tokio::task::spawn_blocking;

/// Reads the genesis file again, or returns `None` if that fails. It may block.
pub type GenesisLoader = Arc<dyn Fn() -> Option<Genesis> + Send + Sync>;

/// Connects to the address that the genesis file has for `key` now, or else to the one that it had at the start.
pub struct NodeConnector {
    pub key: PublicKey,
    pub load_genesis: GenesisLoader,
}

impl Connector for NodeConnector {
    fn open_stream<'a>(&'a self, initial_address: &'a str) -> BoxFuture<'a, io::Result<Stream>> {
        let load_genesis = self.load_genesis.clone();
        Box::pin(async move {
            let nodes =
                spawn_blocking(move || load_genesis()).await?.map_or(Vec::new(), |genesis| genesis.ledger_nodes);
            let node = nodes.iter().find(|node| node.key == self.key);
            SystemConnector.open_stream(node.map_or(initial_address, |node| &node.address)).await
        })
    }
}

impl fmt::Debug for NodeConnector {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("NodeConnector").field("key", &self.key).finish_non_exhaustive()
    }
}
