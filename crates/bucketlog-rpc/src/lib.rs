//! Bucketlog's gRPC services, TLS identities, connections and ledger client.
//!
//! Every connection is TLS 1.3, and a node proves its Ed25519 identity: see [`TlsIdentity`] and [`connect_through`].
//! On wasm32 the crate has only a device's side, and its connections run inside WebSockets to a relay.
//!
#![cfg_attr(doc, doc = include_str!("../README.md"))]

pub mod codec;
mod connection;
mod connector;
mod device;
pub mod ledger;
#[cfg(not(target_family = "wasm"))]
mod native;
pub mod provider;
#[cfg(any(target_family = "wasm", test))]
mod relay_order;
mod tls;
#[cfg(target_family = "wasm")]
mod web;
mod wire;

/// The code generated from the `.proto` files.
pub mod proto {
    tonic::include_proto!("bucketlog.v2");
}

pub use bucketlog_protocol::device::OverloadCause;
pub use connection::{MAX_MESSAGE_BYTES, describe_status};
pub use connector::{Connector, Stream, open_socket};
pub use device::DeviceConnector;
pub use ledger::{LedgerClient, LedgerError};
#[cfg(not(target_family = "wasm"))]
pub use native::*;
pub use provider::{ProviderClient, ProviderError, encode_overload};
pub use tls::{IDENTITY_EXTENSION_OID, TlsIdentity, check_network_identity, parse_binding};
pub use tonic::{Code, Status};
#[cfg(target_family = "wasm")]
pub use web::*;
pub use wire::{Wire, encode_bytes};
