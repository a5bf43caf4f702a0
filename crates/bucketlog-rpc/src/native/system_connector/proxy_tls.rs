//! TLS to an `https://` proxy, which is the only peer that is verified against certificate authorities.

use std::io;
use std::sync::Arc;

use rustls::pki_types::ServerName;
use rustls::{ClientConfig, RootCertStore};
use tokio::net::TcpStream;
use tokio::sync::OnceCell;
use tokio::task::spawn_blocking;
use tokio_rustls::TlsConnector;

use crate::Stream;
use crate::tls::CRYPTO;

/// The roots are loaded on first use, and again after a failure to load any.
static CONNECTOR: OnceCell<TlsConnector> = OnceCell::const_new();

/// Performs the handshake on `socket` with a proxy whose certificate must be valid for `host`.
pub(super) async fn connect_proxy_tls(socket: TcpStream, host: &str) -> io::Result<Stream> {
    let name = ServerName::try_from(host.trim_matches(['[', ']']).to_owned()).map_err(io::Error::other)?;
    let connector = CONNECTOR.get_or_try_init(async || spawn_blocking(build_connector).await?).await?;
    connector.connect(name, socket).await.map(Stream::from_tls)
}

fn build_connector() -> io::Result<TlsConnector> {
    let (mut roots, loaded) = (RootCertStore::empty(), rustls_native_certs::load_native_certs());
    roots.add_parsable_certificates(loaded.certs);
    if roots.is_empty() {
        let cause = loaded.errors.first().map(|error| format!(": {error}")).unwrap_or_default();
        let reason = format!("found no root certificate in SSL_CERT_FILE, SSL_CERT_DIR or the system's store{cause}");
        return Err(io::Error::other(reason));
    }
    let builder = ClientConfig::builder_with_provider(CRYPTO.clone()).with_safe_default_protocol_versions();
    let config = builder.map_err(io::Error::other)?.with_root_certificates(roots).with_no_client_auth();
    Ok(Arc::new(config).into())
}
