//! Bucketlog's gRPC services, TLS identities, connections and ledger client.
//!
//! Every connection is TLS 1.3 with an Ed25519 identity at both ends: see [`TlsIdentity`], [`connect`] and [`serve`].

mod budget;
pub mod codec;
mod connection;
mod inbound;
pub mod ledger;
mod monitoring;
pub mod provider;
mod raft;
mod tls;
mod wire;

/// The code generated from the `.proto` files.
pub mod proto {
    tonic::include_proto!("bucketlog.v1");
}

pub use budget::{ConnectionBudget, Permit, ResponsePermits};
pub use connection::{MAX_MESSAGE_BYTES, bind_listener, connect, describe_status, get_caller, serve};
pub use ledger::{LedgerClient, LedgerError, LedgerService};
pub use monitoring::{Metrics, Monitor, serve_monitoring, wait_for_termination};
pub use provider::{ProviderClient, ProviderError};
pub use raft::{RaftClient, RaftService, create_raft_server};
pub use tls::TlsIdentity;
pub use tonic::Status;
pub use tonic::service::Routes;
pub use tonic::transport::Channel;
pub use wire::{Wire, encode_bytes};
