//! TLS 1.3 with Ed25519 identities.
//!
//! Stock gRPC libraries do not accept Ed25519 certificates, so each process creates a self-signed ECDSA P-256
//! certificate. An extension holds the identity key and its signature over the network ID and the certificate's key.

use std::io;
use std::sync::{Arc, LazyLock};

use bucketlog_proof::encoding::hash_tagged;
use bucketlog_proof::{
    Digest, DirectVerifier, NetworkId, PublicKey, Signature, SignatureVerifier, SignedDigest, decode,
};
use bucketlog_protocol::device::OverloadCause;
use rustls::client::Resumption;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{CryptoProvider, verify_tls13_signature};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::sign::SingleCertAndKey;
use rustls::{AlertDescription, ClientConfig, DigitallySignedStruct, DistinguishedName, Error, SignatureScheme};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use x509_parser::certificate::X509CertificateParser;
use x509_parser::nom::Parser;
use x509_parser::oid_registry::Oid;

/// The ALPN name that selects device frames instead of HTTP/2.
pub(crate) const DEVICE_PROTOCOL: &[u8] = b"bucketlog-device/3";
/// That of release 0.4. Its responses are a subset of today's.
pub(crate) const PREVIOUS_DEVICE_PROTOCOL: &[u8] = b"bucketlog-device/2";
/// A device offers this ALPN name too while it has an overdue receipt, and overload then does not refuse it. No server
/// selects it.
pub(crate) const RECEIPT_HINT: &[u8] = b"bucketlog-receipt";

pub(crate) const HTTP2_PROTOCOL: &[u8] = b"h2";
/// The DNS name in every certificate. It carries no meaning.
pub(crate) const SERVER_NAME: &str = "bucketlog";
/// The identity extension. The arc 2.25 (ITU-T X.667) needs no registration.
pub const IDENTITY_EXTENSION_OID: [u64; 3] = [2, 25, 0x6275_636b_6574_6c67];
/// The DER header of an OCTET STRING that holds a 32-byte key and a 64-byte signature.
pub(crate) const EXTENSION_HEADER: [u8; 2] = [0x04, 96];

/// The smallest size at which rustls's ticket cache keeps a server's entry.
const TICKET_CACHE_SIZE: usize = 16;

#[cfg(target_family = "wasm")]
pub(crate) static CRYPTO: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| crate::web::create_crypto_provider().into());

#[cfg(not(target_family = "wasm"))]
pub(crate) static CRYPTO: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    let mut provider = rustls::crypto::aws_lc_rs::default_provider();
    // This suite is as strong as the identity keys, and common processors have instructions for its hash.
    provider.cipher_suites.sort_by_key(|suite| suite.suite() != rustls::CipherSuite::TLS13_AES_128_GCM_SHA256);
    // A client adds a key share of the first classical group. That of X25519 is part of its hybrid share, and so is free.
    provider.kx_groups.sort_by_key(|group| group.name() == rustls::NamedGroup::secp384r1);
    // AWS-LC uses the vector AES instructions only with AVX-512, and ring only with AVX2.
    #[cfg(all(feature = "vaes-cipher", target_arch = "x86_64"))]
    if is_x86_feature_detected!("vaes") && !is_x86_feature_detected!("avx512vl") {
        provider.cipher_suites[0] = rustls::crypto::ring::cipher_suite::TLS13_AES_128_GCM_SHA256;
    }
    Arc::new(provider)
});

/// A certificate that is bound to an identity key and a network. Clones share it.
#[derive(Clone, Debug)]
pub struct TlsIdentity {
    pub(crate) public_key: PublicKey,
    pub(crate) network: NetworkId,
    /// `None` for an anonymous client.
    pub(crate) certificate: Option<Arc<SingleCertAndKey>>,
}

impl TlsIdentity {
    /// Creates a client that presents no certificate. Its [`Self::public_key`] is random, and proves nothing.
    pub fn anonymous(network: NetworkId) -> Self {
        let mut public_key = PublicKey([0; 32]);
        CRYPTO.secure_random.fill(&mut public_key.0).expect("the system has a random source");
        Self { public_key, network, certificate: None }
    }

    pub fn public_key(&self) -> PublicKey {
        self.public_key
    }

    pub fn network(&self) -> NetworkId {
        self.network
    }

    pub(crate) fn build_client_config(&self, server: impl Into<Option<PublicKey>>, protocol: &[u8]) -> ClientConfig {
        let builder = ClientConfig::builder_with_provider(CRYPTO.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the cryptography provider supports TLS 1.3")
            .dangerous()
            .with_custom_certificate_verifier(self.build_verifier(server.into()));
        let mut config = match &self.certificate {
            Some(certificate) => builder.with_client_cert_resolver(certificate.clone()),
            None => builder.with_no_client_auth(),
        };
        config.alpn_protocols = vec![protocol.to_vec()];
        config.resumption = match protocol {
            DEVICE_PROTOCOL => Resumption::in_memory_sessions(TICKET_CACHE_SIZE),
            _ => Resumption::disabled(),
        };
        config
    }

    pub(crate) fn build_verifier(&self, expected_key: Option<PublicKey>) -> Arc<IdentityVerifier> {
        Arc::new(IdentityVerifier { network: self.network, expected_key })
    }
}

/// Returns the identity that `certificate` claims, as the signature check that proves the claim.
pub fn parse_binding(certificate: &[u8], network: &NetworkId) -> Result<SignedDigest, Error> {
    let parse = || {
        let (_, certificate) =
            X509CertificateParser::new().with_deep_parse_extensions(false).parse(certificate).ok()?;
        let extension = certificate.get_extension_unique(&Oid::from(&IDENTITY_EXTENSION_OID).ok()?).ok()??;
        let (signer, signature): (PublicKey, Signature) =
            decode(extension.value.strip_prefix(&EXTENSION_HEADER)?).ok()?;
        Some(SignedDigest { signer, digest: hash_binding(network, certificate.public_key().raw), signature })
    };
    parse().ok_or_else(|| Error::General("the certificate has no valid identity extension".into()))
}

/// Fails unless the other end of `stream` proves any identity on `network`. It has no timeout.
pub async fn check_network_identity(network: NetworkId, stream: impl AsyncRead + AsyncWrite + Unpin) -> io::Result<()> {
    let config = TlsIdentity::anonymous(network).build_client_config(None, HTTP2_PROTOCOL);
    connect_tls(Arc::new(config), stream).await.map(drop)
}

/// Performs a client's handshake on `stream`. It has no timeout.
pub(crate) async fn connect_tls<S: AsyncRead + AsyncWrite + Unpin>(
    config: Arc<ClientConfig>,
    stream: S,
) -> io::Result<TlsStream<S>> {
    let name = ServerName::try_from(SERVER_NAME).map_err(io::Error::other)?;
    TlsConnector::from(config).connect(name, stream).await.map_err(|error| {
        match error.get_ref().and_then(|cause| cause.downcast_ref()) {
            Some(Error::AlertReceived(AlertDescription::NoApplicationProtocol)) => io::Error::other(
                "the node runs a release with another protocol version; if that is before 0.4, its operator must upgrade it",
            ),
            Some(Error::AlertReceived(AlertDescription::AccessDenied)) => {
                io::Error::new(io::ErrorKind::ResourceBusy, OverloadCause::NewDevices.to_string())
            }
            _ => error,
        }
    })
}

pub(crate) fn hash_binding(network: &NetworkId, subject_public_key_info: &[u8]) -> Digest {
    hash_tagged("bucketlog/tls-certificate/1", &(network, subject_public_key_info))
}

#[derive(Debug)]
pub(crate) struct IdentityVerifier {
    network: NetworkId,
    /// `None` accepts any identity.
    expected_key: Option<PublicKey>,
}

impl IdentityVerifier {
    pub(crate) fn verify_certificate(&self, certificate: &[u8]) -> Result<(), Error> {
        let binding = parse_binding(certificate, &self.network)?;
        if let Some(expected) = self.expected_key.filter(|expected| *expected != binding.signer) {
            return Err(Error::General(format!("identity mismatch: expected {expected}, actual {}", binding.signer)));
        }
        DirectVerifier
            .verify_signature(&binding)
            .map_err(|_| Error::General(format!("the certificate is not signed for network {}", self.network)))
    }
}

/// The methods that rustls requires, with equal signatures, of both verifier traits.
macro_rules! define_handshake_checks {
    () => {
        fn verify_tls12_signature(
            &self,
            _message: &[u8],
            _certificate: &CertificateDer<'_>,
            _signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(Error::General("TLS 1.2 is not supported".into()))
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            verify_tls13_signature(message, certificate, signature, &CRYPTO.signature_verification_algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ECDSA_NISTP256_SHA256]
        }
    };
}

impl ServerCertVerifier for IdentityVerifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.verify_certificate(certificate).map(|()| ServerCertVerified::assertion())
    }

    define_handshake_checks!();
}

impl ClientCertVerifier for IdentityVerifier {
    fn client_auth_mandatory(&self) -> bool {
        false
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        certificate: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.verify_certificate(certificate).map(|()| ClientCertVerified::assertion())
    }

    define_handshake_checks!();
}
