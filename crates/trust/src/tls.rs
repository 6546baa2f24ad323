//! TLS 1.3 in which a relay's identity is its operator's key, sent as a raw public key (RFC 7250).
//!
//! No certificate authority, host name or expiry date is involved. X25519 is the only key exchange,
//! because a returning relay meets tens of thousands of handshakes at once.
//!
//! A key that an amendment brought in is followed by the amendments that lead to it, as a certificate is by its
//! chain. So whoever has an older federation file can verify it. RFC 7250 itself allows no second entry.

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
use tessellate_wire::charter::Endorsed;
use tessellate_wire::{Federation, PublicKey, RelayId, RelaySet, SecretKey, decode, encode};

/// The name to dial. It is neither sent nor checked.
pub const SERVER_NAME: &str = "relay.invalid";

/// The DER that comes before the 32 bytes of an Ed25519 key (RFC 8410).
const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
const SECRET_KEY_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// rustls takes a handshake message of at most 64 KiB, and an amendment has at most about 400 bytes.
const MOST_AMENDMENTS: usize = 128;

/// A relay's secret key, with what shows it to be the relay's.
pub struct Identity(Arc<CertifiedKey>);

/// Whom the other side must prove to be.
#[derive(Debug)]
pub struct Pinned {
    keys: Vec<PublicKey>,
    /// Later keys of these seats will do too.
    seats: Option<(Federation, RelaySet)>,
    algorithms: WebPkiSupportedAlgorithms,
}

/// For a device.
pub fn client_config(relay: impl Into<Pinned>) -> Arc<ClientConfig> {
    Arc::new(finish_client(client_builder(relay.into()).with_no_client_auth()))
}

/// For a node, which also proves its own key.
pub fn mutual_client_config(own: Identity, relay: Pinned) -> ClientConfig {
    let identity = Arc::new(AlwaysResolvesClientRawPublicKeys::new(own.0));
    finish_client(client_builder(relay).with_client_cert_resolver(identity))
}

/// Asks clients to be one of `clients`, if given.
pub fn server_config(own: Identity, clients: Option<Pinned>) -> ServerConfig {
    let builder = ServerConfig::builder_with_provider(provider())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the provider has TLS 1.3");
    let builder = match clients {
        Some(clients) => builder.with_client_cert_verifier(Arc::new(clients)),
        None => builder.with_no_client_auth(),
    };
    let mut config = builder.with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(own.0)));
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

fn client_builder(relay: Pinned) -> ConfigBuilder<ClientConfig, WantsClientCert> {
    ClientConfig::builder_with_provider(provider())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the provider has TLS 1.3")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(relay))
}

fn finish_client(mut config: ClientConfig) -> ClientConfig {
    config.enable_sni = false;
    config.resumption = Resumption::disabled();
    config
}

impl Identity {
    /// `amendments` are all of the federation's, oldest first.
    pub fn new(key: &SecretKey, amendments: &[Endorsed]) -> Identity {
        let secret = PrivatePkcs8KeyDer::from([SECRET_KEY_PREFIX, &key.seed().0].concat());
        let signer = aws_lc_rs::sign::any_eddsa_type(&secret).expect("any 32 bytes are an Ed25519 key");
        let end = amendments
            .iter()
            .position(|endorsed| endorsed.amendment.key == key.public())
            .map_or(0, |own| own + 1);
        let proof = amendments[end.saturating_sub(MOST_AMENDMENTS)..end].iter().map(encode);
        let chain = [[PUBLIC_KEY_PREFIX, &key.public().0].concat()].into_iter().chain(proof);
        Identity(Arc::new(CertifiedKey::new(chain.map(Into::into).collect(), signer)))
    }
}

/// That key and no other.
impl From<PublicKey> for Pinned {
    fn from(key: PublicKey) -> Pinned {
        Pinned { keys: vec![key], seats: None, algorithms: provider().signature_verification_algorithms }
    }
}

impl Pinned {
    /// The relay, under its current key or a later one.
    pub fn relay(federation: &Federation, relay: RelayId) -> Pinned {
        let seats = Some((federation.clone(), [relay].into_iter().collect()));
        Pinned { seats, ..federation.operator(relay).current_key().into() }
    }

    /// Any relay, under any key that it has had or a later one.
    pub fn any_relay(federation: &Federation) -> Pinned {
        Pinned {
            keys: federation.relays.iter().flat_map(|operator| operator.keys.clone()).collect(),
            seats: Some((federation.clone(), RelayId::ALL.into_iter().collect())),
            algorithms: provider().signature_verification_algorithms,
        }
    }

    fn check(&self, presented: &CertificateDer<'_>, proof: &[CertificateDer<'_>]) -> Result<(), Error> {
        let is_pinned = |key| self.keys.contains(&key) || self.is_later_key(key, proof) == Some(true);
        presented_key(presented)
            .is_some_and(is_pinned)
            .then_some(())
            .ok_or(CertificateError::UnknownIssuer.into())
    }

    fn is_later_key(&self, key: PublicKey, proof: &[CertificateDer<'_>]) -> Option<bool> {
        let (mut federation, seats) = self.seats.clone()?;
        let (known, amendments) =
            (federation.keys_hash(), proof.iter().map_while(|entry| decode::<Endorsed>(entry).ok()));
        for endorsed in amendments.skip_while(|endorsed| endorsed.amendment.follows != known) {
            federation.amend(&endorsed).ok()?;
        }
        Some(seats.iter().any(|seat| federation.operator(seat).current_key() == key))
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
        proof: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.check(presented, proof).map(|()| ServerCertVerified::assertion())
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
        proof: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.check(presented, proof).map(|()| ClientCertVerified::assertion())
    }

    raw_key_signatures!();
}
