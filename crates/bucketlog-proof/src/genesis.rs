//! The genesis file, which is the only input that an offline verifier trusts.

use std::num::NonZeroU64;

use serde::{Deserialize, Serialize};

use crate::encoding::hash_tagged;
use crate::market::MarketConfig;
use crate::{NetworkId, PublicKey, VerifyError};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Genesis {
    /// A node's index in this list is its Raft node ID.
    pub ledger_nodes: Vec<LedgerNode>,
    #[serde(default)]
    pub window: WindowConfig,
    /// The ledger stores these parameters with its first transaction, and ignores later edits.
    #[serde(default)]
    pub market: MarketConfig,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LedgerNode {
    pub key: PublicKey,
    /// `host:port`. It is not part of the network ID, so a node can move.
    pub address: String,
}

/// How time is divided into leader windows. It affects speed only, and is not part of the network ID.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WindowConfig {
    pub length_ms: NonZeroU64,
    /// Makes all buckets change leader at the same instant, for hand-off tests.
    pub is_aligned: bool,
}

impl Default for WindowConfig {
    fn default() -> Self {
        Self { length_ms: NonZeroU64::new(60_000).expect("the length is positive"), is_aligned: false }
    }
}

impl Genesis {
    pub fn get_node_key(&self, node_index: u8) -> Result<PublicKey, VerifyError> {
        let error = VerifyError::IndexOutOfRange { index: node_index.into(), size: self.ledger_nodes.len() as u64 };
        self.ledger_nodes.get(usize::from(node_index)).map(|node| node.key).ok_or(error)
    }

    pub fn network_id(&self) -> NetworkId {
        let keys: Vec<PublicKey> = self.ledger_nodes.iter().map(|node| node.key).collect();
        NetworkId(hash_tagged("bucketlog/genesis/1", &keys).0)
    }
}
