//! Bucketlog's gRPC services, TLS identities, connections and ledger client.
//!
//! Every connection is TLS 1.3, and a node proves its Ed25519 identity: see [`TlsIdentity`], [`connect`] and [`serve`].

mod admission;
mod call;
pub mod codec;
mod connection;
mod connector;
mod device;
mod handshake;
pub mod ledger;
mod link;
mod monitoring;
mod outdated;
mod paced_stream;
pub mod provider;
mod raft;
mod server;
mod socket;
mod system_connector;
mod tls;
mod tunnel;
mod wire;

/// The code generated from the `.proto` files.
pub mod proto {
    tonic::include_proto!("bucketlog.v2");
}

pub use admission::{
    Admission, AdmissionConfig, CallerClass, ConnectionBudget, Pacer, Permit, ResponsePermits, Source,
};
pub use bucketlog_protocol::device::OverloadCause;
pub use call::{AppendBatches, encode_stream, take_append_batches};
pub use connection::{MAX_MESSAGE_BYTES, connect, connect_metered, connect_through, describe_status, probe_node};
pub use connector::{Connector, open_socket};
pub use device::{DeviceConnector, accept_device};
pub use handshake::wait_unless_zero;
pub use ledger::{LedgerClient, LedgerError, LedgerService};
pub use link::{FrameReader, FrameWriter, LinkStream};
#[cfg(unix)]
pub use monitoring::wait_for_termination;
pub use monitoring::{Metrics, Monitor, serve_monitoring};
pub use paced_stream::{SOCKET_BYTE_COST, SOCKET_READ_COST};
pub use provider::{ProviderClient, ProviderError, encode_overload};
pub use raft::{RaftClient, RaftService, create_raft_server};
pub use server::{ConnectionHandler, bind_listener, get_caller, serve, serve_callers};
pub use socket::TlsSocket;
pub use system_connector::SystemConnector;
pub use tls::{IDENTITY_EXTENSION_OID, TlsIdentity, parse_binding};
pub use tonic::Status;
pub use tonic::service::Routes;
pub use tonic::transport::Channel;
pub use tunnel::{TunnelRequest, open_tunnel};
pub use wire::{Wire, encode_bytes};
