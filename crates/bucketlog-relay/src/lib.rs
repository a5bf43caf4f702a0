//! The WebSocket relay for browsers. `journal/relay.md` describes its design.
//!
//! Each WebSocket carries one TCP connection to one node. TLS runs inside it, so the relay is untrusted and has no key.
//!
#![cfg_attr(doc, doc = include_str!("../README.md"))]

mod address_policy;
mod directory;
mod forwarding;
mod route;
mod server;
mod upgrade;

use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;

pub use ipnet::IpNet;
pub use server::run_relay;
use tokio_websockets::{CloseCode, Message};

/// The limit of RFC 6455 on the reason in a close frame.
const MAX_REASON_BYTES: usize = 123;

#[derive(Clone, Debug)]
pub struct RelayConfig {
    pub listen_address: SocketAddr,
    /// The address of `/health` and `/metrics`.
    pub http_address: Option<SocketAddr>,
    /// Keeps the providers' addresses, so that a relay that restarts needs no ledger.
    pub directory: PathBuf,
    /// Read again before each call of the ledger.
    pub genesis_source: Option<bucketlog_rpc::ledger::GenesisSource>,
    /// The reverse proxies whose `X-Forwarded-For` header names the client.
    pub trusted_proxies: Vec<IpAddr>,
    /// Private ranges in which nodes may be.
    pub allowed_ranges: Vec<IpNet>,
    /// The most connections of one client address to one node.
    pub max_node_connections: usize,
    /// See [`bucketlog_rpc::AdmissionConfig::source_cpu_percent`]. It applies as on a node with one thread.
    pub source_cpu_percent: u8,
}

/// Why the relay closes a WebSocket. A browser shows its script a close frame, but not an HTTP response.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
enum Refusal {
    #[error("the address is not that of a node of this network")]
    UnknownAddress,
    #[error("the node has only private addresses, which the relay's --allow-range does not include")]
    PrivateAddress,
    #[error("the relay cannot reach the node: {0}")]
    Unreachable(String),
    #[error("this client address has {0} connections to the node, which is the relay's --max-node-connections")]
    NodeConnections(usize),
    #[error("the relay is overloaded, or this client address is above its rate")]
    Overloaded,
    #[error("the relay accepts only binary messages")]
    TextMessage,
}

impl Refusal {
    fn to_close_message(&self) -> Message {
        let code = match self {
            Self::UnknownAddress | Self::PrivateAddress => CloseCode::POLICY_VIOLATION,
            Self::Unreachable(_) => CloseCode::BAD_GATEWAY,
            Self::NodeConnections(_) | Self::Overloaded => CloseCode::SERVICE_OVERLOAD,
            Self::TextMessage => CloseCode::UNSUPPORTED_DATA,
        };
        let reason = self.to_string();
        Message::close(Some(code), &reason[..reason.floor_char_boundary(MAX_REASON_BYTES)])
    }
}
