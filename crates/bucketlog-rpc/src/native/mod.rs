//! What needs the operating system: TCP connections, certificates, and everything that a node serves.

mod admission;
mod call;
mod certificate;
mod channel;
mod handshake;
mod link;
mod monitoring;
mod outdated;
mod paced_stream;
mod proxy_header;
mod raft;
mod server;
mod socket;
pub(crate) mod stream;
mod system_connector;
mod tunnel;

pub use admission::{
    Admission, AdmissionConfig, CallerClass, ConnectionBudget, DescriptorPermit, Pacer, Permit, ResponsePermits,
    Source, get_descriptor_limit,
};
pub use call::{AppendBatches, encode_stream, take_append_batches};
pub use certificate::accept_device;
pub use channel::{connect, connect_metered, connect_through, probe_node};
pub use handshake::wait_unless_zero;
pub use link::LinkStream;
#[cfg(unix)]
pub use monitoring::wait_for_termination;
pub use monitoring::{Histogram, Metrics, Monitor, serve_monitoring};
pub use paced_stream::{SOCKET_BYTE_COST, SOCKET_READ_COST};
pub use proxy_header::encode_proxy_header;
pub use raft::{RaftClient, RaftService, create_raft_server};
pub use server::{
    ConnectionHandler, DeviceSocket, RecentTasks, accept_stream, bind_listener, get_caller, serve, serve_callers,
};
pub use socket::TlsSocket;
pub use system_connector::SystemConnector;
pub use tonic::service::Routes;
pub use tonic::transport::Channel;
pub use tunnel::{TunnelRequest, open_tunnel};

pub use crate::ledger::LedgerService;
