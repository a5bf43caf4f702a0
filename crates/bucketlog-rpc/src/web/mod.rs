//! A browser's connections. Each is one WebSocket to a relay, which passes its bytes to and from one node.
//!
//! TLS runs inside the WebSocket, so the relay can delay or drop the traffic, but not read or change it.

mod channel;
mod crypto;
mod websocket;

pub use channel::{Channel, connect_through};
pub(crate) use crypto::create_crypto_provider;
pub use websocket::{SystemConnector, WebSocketConnector, WebSocketStream};
