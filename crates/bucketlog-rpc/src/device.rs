//! The TLS connections of [`bucketlog_protocol::device`]: resumable, without a client certificate.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;

use bucketlog_proof::{NetworkId, ProviderId};
use parking_lot::Mutex;
use rustls::ClientConfig;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_rustls::client;

use crate::TlsIdentity;
use crate::tls::{DEVICE_PROTOCOL, PREVIOUS_DEVICE_PROTOCOL, RECEIPT_HINT, connect_tls};

/// Opens a device's TLS sessions, and keeps each provider's tickets in memory. Clones share the tickets.
#[derive(Clone, Debug)]
pub struct DeviceConnector {
    identity: TlsIdentity,
    is_version_2: bool,
    /// A configuration verifies one provider and holds only its tickets, so a ticket never goes to another.
    configs: Arc<Mutex<HashMap<ProviderId, Arc<ClientConfig>>>>,
}

impl DeviceConnector {
    pub fn new(network: NetworkId) -> Self {
        Self { identity: TlsIdentity::anonymous(network), is_version_2: false, configs: Arc::default() }
    }

    /// Like [`Self::new`], but offers only the protocol of release 0.4. It serves to test a provider.
    #[doc(hidden)]
    pub fn for_version_2(network: NetworkId) -> Self {
        Self { is_version_2: true, ..Self::new(network) }
    }

    /// Performs the handshake on `stream`, whose other end must prove the identity `provider`. It has no timeout.
    ///
    /// The error has the kind [`io::ErrorKind::ResourceBusy`] if the provider is overloaded.
    pub async fn connect<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        stream: S,
        provider: ProviderId,
    ) -> io::Result<client::TlsStream<S>> {
        self.connect_with_hint(stream, provider, false).await
    }

    /// Like [`Self::connect`]. With `has_receipt`, it tells the provider that an append with an overdue receipt waits.
    pub async fn connect_with_hint<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        stream: S,
        provider: ProviderId,
        has_receipt: bool,
    ) -> io::Result<client::TlsStream<S>> {
        let build_config = || {
            let mut config = self.identity.build_client_config(provider, DEVICE_PROTOCOL);
            config.alpn_protocols.retain(|_| !self.is_version_2);
            config.alpn_protocols.push(PREVIOUS_DEVICE_PROTOCOL.to_vec());
            Arc::new(config)
        };
        let mut config = self.configs.lock().entry(provider).or_insert_with(build_config).clone();
        if has_receipt {
            Arc::make_mut(&mut config).alpn_protocols.push(RECEIPT_HINT.to_vec());
        }
        connect_tls(config, stream).await
    }
}
