//! How QUIC is set up.

use std::sync::Arc;
use std::time::Duration;

use quinn_proto::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use quinn_proto::{
    AckFrequencyConfig, ClientConfig, EndpointConfig, HashedConnectionIdGenerator, MtuDiscoveryConfig,
    ServerConfig, TransportConfig,
};
use tessellate_trust::tls::{self, Identity, Pinned};
use tessellate_wire::limits::PROTOCOL_VERSION;
use tessellate_wire::{Hash, RelayId};

use super::TrunkConfig;
use super::congestion;
use super::live::DATAGRAM_BUFFER_BYTES;
use super::timers::KEEP_ALIVE;

const IDLE_TIMEOUT_MS: u32 = 3_000;
const MIN_PACKET_BYTES: u16 = 1_200;
/// Far above the lanes' own limits, so that flow control never lets one lane block another.
const CONNECTION_WINDOW_BYTES: u32 = 256 << 20;
const STREAM_WINDOW_BYTES: u32 = 32 << 20;

/// The keys for connection ids and resets outlive the process, so a restarted node ends its old
/// connections at their first packet.
pub fn endpoint(config: &TrunkConfig) -> Arc<EndpointConfig> {
    let derive = |purpose| Hash::of(purpose, &(config.secret.seed(), config.id)).0;
    let id_key = u64::from_le_bytes(*derive("tessellate connection ids").first_chunk().expect("32 bytes"));
    let reset_key = aws_lc_rs::hmac::Key::new(aws_lc_rs::hmac::HMAC_SHA256, &derive("tessellate resets"));
    let mut endpoint = EndpointConfig::new(Arc::new(reset_key));
    endpoint.cid_generator(move || Box::new(HashedConnectionIdGenerator::from_key(id_key)));
    // A reset is smaller than what it answers, and each peer needs one.
    endpoint.min_reset_interval(Duration::ZERO);
    let largest = config.max_packet_bytes.clamp(MIN_PACKET_BYTES, 65_527);
    endpoint.max_udp_payload_size(largest).expect("within QUIC's range");
    Arc::new(endpoint)
}

/// A retired key passes the handshake, only to be told of its retirement.
pub fn server(config: &TrunkConfig) -> Arc<ServerConfig> {
    let mut tls = tls::server_config(identity(config), Some(Pinned::any_relay(&config.charter.federation)));
    tls.alpn_protocols = protocols();
    let tls = QuicServerConfig::try_from(tls).expect("the provider has QUIC's cipher");
    let mut server = ServerConfig::with_crypto(Arc::new(tls));
    server.transport_config(transport(config));
    Arc::new(server)
}

pub fn client(config: &TrunkConfig, relay: RelayId) -> ClientConfig {
    let mut tls =
        tls::mutual_client_config(identity(config), Pinned::relay(&config.charter.federation, relay));
    tls.alpn_protocols = protocols();
    let tls = QuicClientConfig::try_from(tls).expect("the provider has QUIC's cipher");
    let mut client = ClientConfig::new(Arc::new(tls));
    client.transport_config(transport(config));
    client
}

fn identity(config: &TrunkConfig) -> Identity {
    Identity::new(&config.secret, &config.charter.amendments)
}

/// A node of another version is refused in the handshake.
fn protocols() -> Vec<Vec<u8>> {
    vec![format!("tessellate-trunk/{PROTOCOL_VERSION}").into_bytes()]
}

fn transport(config: &TrunkConfig) -> Arc<TransportConfig> {
    let mut discovery = MtuDiscoveryConfig::default();
    discovery.upper_bound(config.max_packet_bytes.max(MIN_PACKET_BYTES));
    let mut acks = AckFrequencyConfig::default();
    acks.ack_eliciting_threshold(16u32.into()).max_ack_delay(Some(Duration::from_millis(20)));
    acks.reordering_threshold(0u32.into());
    let mut transport = TransportConfig::default();
    transport
        .max_idle_timeout(Some(quinn_proto::VarInt::from(IDLE_TIMEOUT_MS).into()))
        .keep_alive_interval(Some(KEEP_ALIVE))
        .initial_rtt(Duration::from_millis(150))
        .max_concurrent_bidi_streams(0u32.into())
        // Raised once the peer has proved its key.
        .max_concurrent_uni_streams(1u32.into())
        .stream_receive_window(STREAM_WINDOW_BYTES.into())
        .receive_window(CONNECTION_WINDOW_BYTES.into())
        .send_window(CONNECTION_WINDOW_BYTES.into())
        // Otherwise a stream that has begun keeps the connection until it is empty, whatever the priorities.
        .send_fairness(true)
        .datagram_send_buffer_size(DATAGRAM_BUFFER_BYTES)
        .datagram_receive_buffer_size(Some(DATAGRAM_BUFFER_BYTES))
        // Only time declares a packet lost. Jitter reorders packets, and that would pass for heavy loss.
        .packet_threshold(u32::MAX)
        .mtu_discovery_config(Some(discovery))
        .ack_frequency_config(Some(acks))
        .congestion_controller_factory(Arc::new(congestion::Factory));
    Arc::new(transport)
}
