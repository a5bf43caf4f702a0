//! Bucketlog's gRPC services, TLS identities, connections and ledger client.
//!
//! Every connection is TLS 1.3 with an Ed25519 identity at both ends: see [`TlsIdentity`], [`connect`] and [`serve`].

mod budget;
mod call;
pub mod codec;
mod connection;
mod connector;
pub mod ledger;
mod link;
mod monitoring;
pub mod provider;
mod raft;
mod server;
mod tls;
mod wire;

/// The code generated from the `.proto` files.
pub mod proto {
    tonic::include_proto!("bucketlog.v1");
}

pub use budget::{ConnectionBudget, Permit, ResponsePermits};
pub use call::{AppendBatches, take_append_batches};
pub use connection::{MAX_MESSAGE_BYTES, connect, connect_through, describe_status};
pub use connector::{Connector, DirectConnector};
pub use ledger::{LedgerClient, LedgerError, LedgerService};
pub use link::{FrameReader, FrameWriter, LinkStream};
pub use monitoring::{Metrics, Monitor, serve_monitoring, wait_for_termination};
pub use provider::{ProviderClient, ProviderError};
pub use raft::{RaftClient, RaftService, create_raft_server};
pub use server::{bind_listener, get_caller, serve, serve_with_peers};
pub use tls::TlsIdentity;
pub use tonic::Status;
pub use tonic::service::Routes;
pub use tonic::transport::Channel;
pub use wire::{Wire, encode_bytes};
