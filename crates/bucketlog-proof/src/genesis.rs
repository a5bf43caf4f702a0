//! The genesis file, which is the only input that an offline verifier trusts.

use std::num::NonZeroU64;

use serde::{Deserialize, Serialize};

use crate::encoding::hash_tagged;
use crate::market::MarketConfig;
use crate::{Member, Membership, NetworkId, PublicKey};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Genesis {
    /// Configuration 0, whose keys define the network. A node's index is its position in this list.
    pub ledger_nodes: Vec<LedgerNode>,
    #[serde(default)]
    pub window: WindowConfig,
    /// The ledger stores these parameters with its first transaction, and ignores later edits.
    #[serde(default)]
    pub market: MarketConfig,
    /// Rejects files with a single node's signature. It is set unless the network has run a release before 0.4.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub requires_majority: bool,
    /// A later configuration, for callers that reach none of `ledger_nodes`. Verification does not use it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub membership: Option<Membership>,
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
    /// Returns the latest configuration in this file.
    pub fn get_membership(&self) -> Membership {
        self.membership.clone().unwrap_or_else(|| Membership { nodes: self.list_initial_nodes(), ..Default::default() })
    }

    /// Lists the nodes of configuration 0.
    pub fn list_initial_nodes(&self) -> Vec<Member> {
        let to_member = |(index, node): (u8, &LedgerNode)| Member {
            index,
            key: node.key,
            address: node.address.clone(),
            address_version: 0,
        };
        (0..=u8::MAX).zip(&self.ledger_nodes).map(to_member).collect()
    }

    pub fn network_id(&self) -> NetworkId {
        let keys: Vec<PublicKey> = self.ledger_nodes.iter().map(|node| node.key).collect();
        NetworkId(hash_tagged("bucketlog/genesis/1", &keys).0)
    }
}
