//! TLS 1.3 in which a relay's identity is its operator's key, sent as a raw public key (RFC 7250).
//!
//! No certificate authority, host name or expiry date is involved. X25519 is the only key exchange,
//! because a returning relay meets tens of thousands of handshakes at once.

use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption, WantsClientCert};
use rustls::crypto::{CryptoProvider, WebPkiSupportedAlgorithms, aws_lc_rs};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::server::AlwaysResolvesServerRawPublicKeys;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::sign::CertifiedKey;
use rustls::{
    CertificateError, ClientConfig, ConfigBuilder, DigitallySignedStruct, DistinguishedName, Error,
    PeerIncompatible, ServerConfig, SignatureScheme,
};
use tessellate_wire::{PublicKey, SecretKey};

/// The name to dial. It is neither sent nor checked.
pub const SERVER_NAME: &str = "relay.invalid";

/// The DER that comes before the 32 bytes of an Ed25519 key (RFC 8410).
const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
const SECRET_KEY_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// For a device that dials the relay with this key.
pub fn client_config(relay: PublicKey) -> Arc<ClientConfig> {
    Arc::new(finish_client(client_builder(relay).with_no_client_auth()))
}

/// For a node that dials the relay with this key, and proves its own.
pub fn mutual_client_config(own: &SecretKey, relay: PublicKey) -> ClientConfig {
    let identity = Arc::new(AlwaysResolvesClientRawPublicKeys::new(identity(own)));
    finish_client(client_builder(relay).with_client_cert_resolver(identity))
}

/// Asks clients for one of the `clients` keys, if given.
pub fn server_config(own: &SecretKey, clients: Option<Vec<PublicKey>>) -> ServerConfig {
    let builder = ServerConfig::builder_with_provider(provider())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the provider has TLS 1.3");
    let builder = match clients {
        Some(keys) => builder.with_client_cert_verifier(Pinned::new(keys)),
        None => builder.with_no_client_auth(),
    };
    let mut config =
        builder.with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(identity(own))));
    config.send_tls13_tickets = 0;
    config
}

/// The key in what the other side presented.
pub fn presented_key(presented: &CertificateDer<'_>) -> Option<PublicKey> {
    presented.strip_prefix(PUBLIC_KEY_PREFIX)?.try_into().ok().map(PublicKey)
}

pub fn provider() -> Arc<CryptoProvider> {
    use aws_lc_rs::cipher_suite::{TLS13_AES_128_GCM_SHA256, TLS13_CHACHA20_POLY1305_SHA256};
    Arc::new(CryptoProvider {
        cipher_suites: vec![TLS13_AES_128_GCM_SHA256, TLS13_CHACHA20_POLY1305_SHA256],
        kx_groups: vec![aws_lc_rs::kx_group::X25519],
        ..aws_lc_rs::default_provider()
    })
}

fn client_builder(relay: PublicKey) -> ConfigBuilder<ClientConfig, WantsClientCert> {
    ClientConfig::builder_with_provider(provider())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the provider has TLS 1.3")
        .dangerous()
        .with_custom_certificate_verifier(Pinned::new(vec![relay]))
}

fn finish_client(mut config: ClientConfig) -> ClientConfig {
    config.enable_sni = false;
    config.resumption = Resumption::disabled();
    config
}

fn identity(key: &SecretKey) -> Arc<CertifiedKey> {
    let secret = PrivatePkcs8KeyDer::from([SECRET_KEY_PREFIX, &key.seed().0].concat());
    let signer = aws_lc_rs::sign::any_eddsa_type(&secret).expect("any 32 bytes are an Ed25519 key");
    Arc::new(CertifiedKey::new(vec![[PUBLIC_KEY_PREFIX, &key.public().0].concat().into()], signer))
}

#[derive(Debug)]
struct Pinned {
    keys: Vec<PublicKey>,
    algorithms: WebPkiSupportedAlgorithms,
}

impl Pinned {
    fn new(keys: Vec<PublicKey>) -> Arc<Pinned> {
        Arc::new(Pinned { keys, algorithms: provider().signature_verification_algorithms })
    }

    fn check(&self, presented: &CertificateDer<'_>) -> Result<(), Error> {
        let is_pinned = presented_key(presented).is_some_and(|key| self.keys.contains(&key));
        is_pinned.then_some(()).ok_or(CertificateError::UnknownIssuer.into())
    }
}

/// The methods that rustls asks of both kinds of verifier.
macro_rules! raw_key_signatures {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            presented: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let key = presented.as_ref().into();
            rustls::crypto::verify_tls13_signature_with_raw_key(message, &key, signature, &self.algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for Pinned {
    fn verify_server_cert(
        &self,
        presented: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.check(presented).map(|()| ServerCertVerified::assertion())
    }

    raw_key_signatures!();
}

impl ClientCertVerifier for Pinned {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        presented: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.check(presented).map(|()| ClientCertVerified::assertion())
    }

    raw_key_signatures!();
}
