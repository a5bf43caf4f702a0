//! The calling side of a connection, and the settings that both sides share.

use std::error::Error;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bucketlog_runtime::time::timeout;
use rustls::ClientConfig;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_rustls::client::TlsStream;
use tonic::{Code, Status};

use crate::tls::connect_tls;
use crate::wire::sanitize_text;
use crate::{Connector, Stream, open_socket};

/// The largest gRPC message. It holds a full round with its signatures.
pub const MAX_MESSAGE_BYTES: usize = 16 << 20;

pub(crate) const STREAM_WINDOW_BYTES: u32 = 4 << 20;
/// Several stream windows, so that one stream whose reader is slow does not block the others.
pub(crate) const CONNECTION_WINDOW_BYTES: u32 = 16 << 20;
pub(crate) const MAX_FRAME_BYTES: u32 = 256 << 10;
pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) async fn open_tls_stream<S: AsyncRead + AsyncWrite + Unpin>(
    connector: &dyn Connector,
    config: Arc<ClientConfig>,
    address: &str,
    wrap_socket: impl FnOnce(Stream) -> S,
) -> io::Result<TlsStream<S>> {
    let connect = async {
        let socket = wrap_socket(open_socket(connector, address).await?);
        timeout(HANDSHAKE_TIMEOUT, connect_tls(config, socket)).await?
    };
    connect.await.map_err(|error| io::Error::other(format!("cannot connect to {address}: {error}")))
}

/// Returns a failed call's message and root cause as one printable line.
pub fn describe_status(status: &Status) -> String {
    let root_cause = std::iter::successors(status.source(), |&error| error.source()).last();
    sanitize_text(&match root_cause.map(ToString::to_string) {
        // Only release 0.1 sends this TLS alert, which the HTTP/2 library keeps as text.
        Some(cause) if cause.ends_with("CertificateRequired") => {
            "the node runs release 0.1, and its operator must upgrade it".into()
        }
        Some(cause) if !status.message().contains(&cause) => format!("{}: {cause}", status.message()),
        _ if status.message().is_empty() && status.code() == Code::Unimplemented => {
            "the node does not implement the call; if it runs a release before 0.4, its operator must upgrade it".into()
        }
        _ if status.message().is_empty() => status.code().to_string(),
        _ => status.message().to_owned(),
    })
}
