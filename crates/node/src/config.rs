//! `node.toml`, and the files around it.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroU8;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Deserializer, Serialize};
use tessellate_relay::Limits;
use tessellate_trust::{FileError, toml_file};

pub use crate::bucket::settings::Blobs;
pub use crate::devices::proxies::Networks;

const VERSION: u32 = 1;
/// Of each kind. The main thread is full before it can keep more busy.
const MOST_THREADS: usize = 4;

/// Relative paths start at the folder of `node.toml`.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeFile {
    pub version: u32,
    /// The node's number in its operator's map.
    pub number: u16,
    pub federation: PathBuf,
    /// The operator's secret keys. The node uses the one that the federation names as current.
    pub keys: PathBuf,
    #[serde(default, skip_serializing_if = "is_default")]
    pub log: LogFormat,
    pub listen: Listen,
    pub browsers: Option<Browsers>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub disk: Disk,
    /// Without it, attachments and versions stay on the disk.
    #[serde(default, deserialize_with = "Blobs::checked")]
    pub blobs: Option<Blobs>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub tuning: Tuning,
    #[serde(default, skip_serializing_if = "is_default")]
    pub limits: Limits,
    /// Where to dial some nodes, by name, in place of their addresses in the federation.
    #[serde(default, skip_serializing_if = "is_default")]
    pub routes: BTreeMap<String, SocketAddr>,
}

/// Logs go to standard error. `RUST_LOG` sets their level.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LogFormat {
    #[default]
    Text,
    Json,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Listen {
    /// TCP. A node that only owns shards needs none.
    pub devices: Option<SocketAddr>,
    /// UDP. The node also dials from here.
    pub trunks: SocketAddr,
    /// Status, readiness and metrics, over plain HTTP.
    #[serde(deserialize_with = "loopback_only")]
    pub admin: SocketAddr,
    /// Readiness and metrics alone, for a scraper on another machine.
    #[serde(default, deserialize_with = "private_only")]
    pub metrics: Option<SocketAddr>,
    /// Those whose connections to the listeners for devices and browsers begin with a PROXY header.
    #[serde(default, skip_serializing_if = "is_default")]
    pub balancers: Networks,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "UncheckedBrowsers")]
pub struct Browsers {
    pub listen: SocketAddr,
    /// May be left out on a loopback address, or behind ingresses.
    pub tls: Option<CertificateFiles>,
    /// Proxies at which browsers' TLS ends. If there are any, nobody else is served.
    #[serde(skip_serializing_if = "is_default")]
    pub ingresses: Networks,
}

/// PEM files, read again whenever they change.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CertificateFiles {
    pub chain: PathBuf,
    pub key: PathBuf,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Disk {
    pub data: PathBuf,
    /// Memory-backed, so that it outlives the process and not the machine.
    pub memory: PathBuf,
    /// With less free space than this the node takes no records, and keeps the rest for consensus.
    pub reserve_mib: u64,
    /// Memory for the blocks of the store's index that were last read.
    pub cache_mib: u64,
    /// For drills: a file that the node watches for [`DiskFaults`].
    pub faults_file: Option<PathBuf>,
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct DiskFaults {
    pub sync_delay_ms: u64,
    /// Added whenever a read of the store waits for the disk.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub read_delay_ms: Option<u64>,
    /// Acts as if free space had fallen below the reserve.
    pub full: bool,
    /// Added to the machine's date. It may be negative.
    pub clock_ahead_s: i64,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tuning {
    /// The time between a busy node's turns. While requests or repair wait, it is at most a millisecond.
    pub turn_us: u32,
    /// The largest UDP payload that a trunk probes for.
    pub max_packet_bytes: u16,
    /// Threads for each of TLS handshakes, greetings, validating commits and helping with devices' sockets.
    /// It follows from the machine's processors if not given.
    pub worker_threads: Option<NonZeroU8>,
}

impl NodeFile {
    /// A node with every default, whose keys lie beside its `node.toml`.
    pub fn new(number: u16, federation: PathBuf, listen: Listen) -> NodeFile {
        NodeFile {
            version: VERSION,
            number,
            federation,
            keys: crate::files::OPERATOR_KEYS.into(),
            log: LogFormat::default(),
            listen,
            browsers: None,
            disk: Disk::default(),
            blobs: None,
            tuning: Tuning::default(),
            limits: Limits::default(),
            routes: BTreeMap::new(),
        }
    }

    pub fn load(path: &Path) -> Result<NodeFile, FileError> {
        toml_file::read(path, |text| toml_file::parse_versioned(text, VERSION))
    }

    pub fn save(&self, path: &Path) -> anyhow::Result<()> {
        crate::files::replace(path, toml::to_string(self)?.as_bytes())
    }
}

impl Disk {
    /// With less, the node makes room where it can, so as not to reach its reserve.
    pub(crate) fn wanted_free_bytes(&self) -> u64 {
        self.reserve_mib.saturating_mul(2 << 20)
    }
}

impl Default for Disk {
    fn default() -> Disk {
        Disk {
            data: "data".into(),
            memory: "/dev/shm".into(),
            reserve_mib: 256,
            cache_mib: 32,
            faults_file: None,
        }
    }
}

impl Default for Tuning {
    fn default() -> Tuning {
        Tuning { turn_us: 2_500, max_packet_bytes: 8_952, worker_threads: None }
    }
}

impl Tuning {
    /// For work that the main thread never does. Two, so that one slow job does not hold up the rest.
    pub fn worker_threads(&self) -> usize {
        self.worker_threads.map_or(spare_processors().clamp(2, MOST_THREADS), |count| count.get().into())
    }

    pub fn socket_helpers(&self) -> usize {
        self.worker_threads().min(spare_processors())
    }
}

fn spare_processors() -> usize {
    std::thread::available_parallelism().map_or(0, |count| count.get() - 1)
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct UncheckedBrowsers {
    listen: SocketAddr,
    tls: Option<CertificateFiles>,
    #[serde(default)]
    ingresses: Networks,
}

impl TryFrom<UncheckedBrowsers> for Browsers {
    type Error = &'static str;
    fn try_from(
        UncheckedBrowsers { listen, tls, ingresses }: UncheckedBrowsers,
    ) -> Result<Browsers, Self::Error> {
        if tls.is_none() && ingresses.is_empty() && !listen.ip().is_loopback() {
            return Err(
                "browsers need `tls = { chain, key }` unless they connect to a loopback address, or through listed `ingresses`",
            );
        }
        Ok(Browsers { listen, tls, ingresses })
    }
}

fn loopback_only<'de, D: Deserializer<'de>>(deserializer: D) -> Result<SocketAddr, D::Error> {
    let address = SocketAddr::deserialize(deserializer)?;
    if !address.ip().is_loopback() {
        return Err(serde::de::Error::custom(
            "the admin listener has no password, so it must be on loopback",
        ));
    }
    Ok(address)
}

fn private_only<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<SocketAddr>, D::Error> {
    let address = SocketAddr::deserialize(deserializer)?;
    let is_private = match address.ip().to_canonical() {
        // Overlay networks and some clouds number their machines from 100.64.0.0/10.
        IpAddr::V4(ip) => ip.is_private() || ip.is_loopback() || matches!(ip.octets(), [100, 64..128, ..]),
        IpAddr::V6(ip) => ip.is_unique_local() || ip.is_loopback(),
    };
    if !is_private {
        return Err(serde::de::Error::custom(
            "the metrics listener has no password, so it must be on one private address, such as 10.0.0.7:9400",
        ));
    }
    Ok(Some(address))
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn metrics_are_served_only_on_a_private_address() {
        let is_taken = |host: &str| {
            let text = format!("trunks = '0.0.0.0:1'\nadmin = '127.0.0.1:2'\nmetrics = '{host}:3'");
            toml::from_str::<Listen>(&text).is_ok()
        };
        assert!(
            ["10.0.0.7", "192.168.1.1", "100.100.0.1", "127.0.0.1", "[fd00::1]"].into_iter().all(is_taken)
        );
        assert!(
            !["0.0.0.0", "[::]", "203.0.113.9", "100.128.0.1", "[2001:db8::1]"].into_iter().any(is_taken)
        );
    }
}
