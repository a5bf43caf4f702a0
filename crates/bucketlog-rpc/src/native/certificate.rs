//! The creation of certificates, and a server's TLS configuration.

use std::io;
use std::sync::Arc;

use bucketlog_proof::{NetworkId, SigningKey, encode};
use rcgen::{CertificateParams, CustomExtension, KeyPair, PublicKeyData};
use rustls::ServerConfig;
use rustls::crypto::aws_lc_rs;
use rustls::pki_types::PrivatePkcs8KeyDer;
use rustls::server::NoClientAuth;
use rustls::server::danger::ClientCertVerifier;
use rustls::sign::CertifiedKey;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_rustls::{TlsAcceptor, server};

use super::handshake::DEVICE_PROTOCOLS;
use super::link::{LINK_PROTOCOL, PREVIOUS_LINK_PROTOCOL};
use super::tunnel::TUNNEL_PROTOCOL;
use crate::tls::{CRYPTO, EXTENSION_HEADER, HTTP2_PROTOCOL, SERVER_NAME, hash_binding};
use crate::{IDENTITY_EXTENSION_OID, TlsIdentity};

impl TlsIdentity {
    pub fn new(key: &SigningKey, network: NetworkId) -> Self {
        let pair = KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).expect("aws-lc-rs supports P-256");
        let signature = key.sign_digest(&hash_binding(&network, &pair.subject_public_key_info()));
        let extension = encode(&(EXTENSION_HEADER, key.public_key(), signature));
        let mut parameters = CertificateParams::new([SERVER_NAME.to_owned()]).expect("SERVER_NAME is a DNS name");
        parameters.custom_extensions.push(CustomExtension::from_oid_content(&IDENTITY_EXTENSION_OID, extension));
        let chain = vec![parameters.self_signed(&pair).expect("the certificate parameters are valid").into()];
        let certificate = CertifiedKey::from_der(chain, PrivatePkcs8KeyDer::from(pair.serialize_der()).into(), &CRYPTO)
            .expect("the key matches the certificate");
        Self { public_key: key.public_key(), network, certificate: Some(Arc::new(certificate.into())) }
    }

    /// Creates an identity with a random session key, for a client.
    pub fn generate(network: NetworkId) -> Self {
        Self::new(&SigningKey::generate(), network)
    }

    /// Returns the configuration for HTTP/2, links and tunnels, which asks for a client certificate.
    pub(crate) fn build_server_config(&self) -> ServerConfig {
        let mut config = self.start_server_config(self.build_verifier(None));
        config.alpn_protocols =
            [HTTP2_PROTOCOL, LINK_PROTOCOL, PREVIOUS_LINK_PROTOCOL, TUNNEL_PROTOCOL].map(Vec::from).into();
        config.send_tls13_tickets = 0;
        config
    }

    /// Returns the configuration for devices. Its tickets hold their own state, under a key that never leaves memory.
    pub(crate) fn build_device_server_config(&self) -> ServerConfig {
        let mut config = self.start_server_config(Arc::new(NoClientAuth));
        config.alpn_protocols = DEVICE_PROTOCOLS.map(Vec::from).into();
        config.ticketer = aws_lc_rs::Ticketer::new().expect("the system has a random source");
        config.send_tls13_tickets = 1;
        config
    }

    fn start_server_config(&self, verifier: Arc<dyn ClientCertVerifier>) -> ServerConfig {
        ServerConfig::builder_with_provider(CRYPTO.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("aws-lc-rs supports TLS 1.3")
            .with_client_cert_verifier(verifier)
            .with_cert_resolver(self.certificate.clone().expect("a server's identity is not anonymous"))
    }
}

/// Performs a provider's side of [`crate::DeviceConnector::connect`], without admission. It is meant for test doubles.
pub async fn accept_device<S: AsyncRead + AsyncWrite + Unpin>(
    identity: &TlsIdentity,
    stream: S,
) -> io::Result<server::TlsStream<S>> {
    TlsAcceptor::from(Arc::new(identity.build_device_server_config())).accept(stream).await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn extension_copied_to_another_certificate_is_rejected() {
        let network = NetworkId([1; 32]);
        let key = SigningKey::generate();
        let signed_pair = KeyPair::generate().unwrap();
        let signature = key.sign_digest(&hash_binding(&network, &signed_pair.subject_public_key_info()));
        let mut parameters = CertificateParams::default();
        let extension = encode(&(EXTENSION_HEADER, key.public_key(), signature));
        parameters.custom_extensions.push(CustomExtension::from_oid_content(&IDENTITY_EXTENSION_OID, extension));
        let verifier = TlsIdentity::generate(network).build_verifier(Some(key.public_key()));

        assert!(verifier.verify_certificate(parameters.self_signed(&signed_pair).unwrap().der()).is_ok());
        let other_pair = KeyPair::generate().unwrap();
        assert!(verifier.verify_certificate(parameters.self_signed(&other_pair).unwrap().der()).is_err());
        assert!(verifier.verify_certificate(b"not a certificate").is_err());
    }
}
