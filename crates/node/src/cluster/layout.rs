//! Makes the keys and files of a new cluster.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::ops::Range;
use std::path::Path;
use std::sync::Mutex;

use anyhow::{Context, ensure};
use tessellate_relay::Limits;
use tessellate_trust::FederationFile;
use tessellate_wire::admission::{AdmissionToken, Grant};
use tessellate_wire::charter::MAX_NODES;
use tessellate_wire::crypto::Seed;
use tessellate_wire::federation::{NodeInfo, Operator};
use tessellate_wire::ids::{RELAYS, SHARDS};
use tessellate_wire::{Charter, Federation, Hash, SecretKey, Shards};

use super::{Cluster, MAKER_KEYS, node_name};
use crate::NodeFile;
use crate::config::{Browsers, Listen};
use crate::files::{self, KeyFile};

/// The operators' names, in the order of their seats.
pub const REGIONS: [&str; RELAYS] = ["washington", "frankfurt", "tokyo", "sao-paulo", "sydney"];
/// Devices (TCP) and trunks (UDP) share a node's first port. Admin and browsers take the next two.
pub const PORTS_PER_NODE: u16 = 3;

/// Below the range that the kernel gives to outgoing connections, so a stopped node's ports stay free.
const LOCAL_PORTS: Range<u16> = 10_000..32_000;

/// Claims on places that have been handed out and belong to no [`Cluster`] yet.
static EARLY_CLAIMS: Mutex<BTreeMap<SocketAddr, UdpSocket>> = Mutex::new(BTreeMap::new());

#[derive(Debug, Clone)]
pub struct Layout {
    /// Each relay's nodes. The owners among them have equal shares of the shards.
    pub relays: [Vec<Place>; RELAYS],
    /// Makes each relay's first so many nodes owners only, and the rest gateways only. Otherwise all are both.
    pub owners: Option<usize>,
    /// Shifts each relay's shares by up to a third, so that no two operators divide the shards in the same places.
    pub maps_differ: bool,
    pub limits: Limits,
    /// Every key follows from this, so several machines can lay out the same cluster.
    pub seed: [u8; 32],
}

/// Where a node runs. On `127.0.0.1` it listens only there, and serves browsers too.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Place {
    pub host: String,
    /// The first of [`PORTS_PER_NODE`].
    pub port: u16,
}

impl Layout {
    pub fn new(relays: [Vec<Place>; RELAYS]) -> Layout {
        Layout { relays, owners: None, maps_differ: false, limits: Limits::default(), seed: files::random() }
    }

    /// On free loopback ports.
    pub fn local(nodes_per_relay: usize) -> anyhow::Result<Layout> {
        ensure!((1..=MAX_NODES).contains(&nodes_per_relay), "a relay has 1 to {MAX_NODES} nodes");
        let mut places = free_places(RELAYS * nodes_per_relay)?.into_iter();
        Ok(Layout::new(std::array::from_fn(|_| places.by_ref().take(nodes_per_relay).collect())))
    }

    pub fn create(&self, dir: &Path) -> anyhow::Result<Cluster> {
        let path = dir.join(files::FEDERATION);
        ensure!(!path.exists(), "{} already holds a cluster", dir.display());
        let maker = self.key("maker");
        let charter = self.charter(&maker);
        charter.check_shape()?;
        for (id, _) in charter.federation.nodes() {
            let dir = dir.join("nodes").join(node_name(&charter.federation, id));
            let place = &self.relays[id.relay.index()][usize::from(id.number)];
            let config = NodeFile { limits: self.limits.clone(), ..place.config(id.number) };
            config.save(&dir.join(files::NODE_CONFIG))?;
            KeyFile::new(self.key(REGIONS[id.relay.index()])).save(&dir.join(&config.keys))?;
            std::fs::create_dir_all(dir.join(&config.disk.data))?;
            files::replace(&dir.join(files::FIRST_BOOT), b"")?;
        }
        let token = AdmissionToken::issue(&maker, Grant::default());
        KeyFile::new(maker).save(&dir.join(MAKER_KEYS))?;
        // Written last, so that a folder with this file is complete.
        files::replace(&path, FederationFile { charter, token: Some(token) }.to_toml().as_bytes())?;
        let cluster = Cluster::open(dir)?;
        // An earlier cluster with the same seed may have left some.
        cluster.forget_proofs()?;
        Ok(cluster)
    }

    fn charter(&self, maker: &SecretKey) -> Charter {
        let keys = REGIONS.map(|name| self.key(name));
        let relays: [Operator; RELAYS] = std::array::from_fn(|seat| {
            let places = &self.relays[seat];
            let nodes = places.iter().enumerate().map(|(index, place)| {
                let node = place.gateway(index as u16);
                match self.owners {
                    None => NodeInfo { shards: self.shards(seat, index, places.len()), ..node },
                    Some(owners) if index >= owners => node,
                    Some(owners) => {
                        let shards = self.shards(seat, index, owners);
                        NodeInfo { shards, device_address: None, browser_url: None, ..node }
                    }
                }
            });
            let (name, keys) = (REGIONS[seat].into(), vec![keys[seat].public()]);
            Operator {
                name,
                keys,
                map_version: 1,
                nodes: nodes.collect(),
                tenures: Vec::new(),
                lasting_name: None,
                plan: Default::default(),
            }
        });
        Charter {
            map_signatures: std::array::from_fn(|seat| keys[seat].sign(&relays[seat].map())),
            federation: Federation {
                generation: 0,
                features: tessellate_wire::Features::of_federation(),
                admission_key: maker.public(),
                token_keys: None,
                relays,
            },
            amendments: Vec::new(),
            activations: Vec::new(),
        }
    }

    fn shards(&self, seat: usize, index: usize, owners: usize) -> Shards {
        let even = Federation::even_shards(index, owners);
        let sixths = if self.maps_differ { seat as i16 - 2 } else { 0 };
        let shift = sixths * (usize::from(SHARDS) / owners / 6) as i16;
        let shifted = |bound: u16| {
            if bound.is_multiple_of(SHARDS) { bound } else { bound.saturating_add_signed(shift) }
        };
        even.ranges().iter().map(|even| shifted(even.start)..shifted(even.end)).collect()
    }

    fn key(&self, name: &str) -> SecretKey {
        Seed(Hash::of("tessellate cluster key", &(self.seed, name)).0).into()
    }
}

impl Place {
    /// The map entry of a node here that owns no shard.
    pub fn gateway(&self, number: u16) -> NodeInfo {
        let address = format!("{}:{}", self.host, self.port);
        NodeInfo {
            number,
            device_address: Some(address.clone()),
            browser_url: self.browsers().map(|browsers| format!("ws://{}/", browsers.listen)),
            trunk_address: address,
            shards: Shards::default(),
            gained_at: 0,
        }
    }

    /// The `node.toml` of a node here, for `nodes/NAME/` in a cluster's folder.
    pub fn config(&self, number: u16) -> NodeFile {
        let ip = if self.is_local() {
            Ipv4Addr::LOCALHOST.into()
        } else {
            tessellate_trust::addresses::everywhere()
        };
        let address = SocketAddr::from((ip, self.port));
        let listen = Listen {
            devices: Some(address),
            trunks: address,
            admin: loopback(self.port + 1),
            metrics: None,
            balancers: Default::default(),
        };
        let federation = Path::new("../..").join(files::FEDERATION);
        NodeFile { browsers: self.browsers(), ..NodeFile::new(number, federation, listen) }
    }

    fn browsers(&self) -> Option<Browsers> {
        self.is_local().then(|| Browsers {
            listen: loopback(self.port + 2),
            tls: None,
            ingresses: Default::default(),
        })
    }

    fn is_local(&self) -> bool {
        self.host.parse() == Ok(Ipv4Addr::LOCALHOST)
    }
}

/// Loopback places whose ports are free now. Each is claimed as it is found, so that clusters laid out at
/// the same moment never share one.
pub fn free_places(count: usize) -> anyhow::Result<Vec<Place>> {
    let firsts = LOCAL_PORTS.step_by(PORTS_PER_NODE.into());
    let start = usize::from(u16::from_le_bytes(files::random())) % firsts.len();
    let is_free = |first: &u16| {
        let is_bindable =
            |port| TcpListener::bind(loopback(port)).is_ok() && UdpSocket::bind(loopback(port)).is_ok();
        // The claim comes first, so that a stopped node's own ports are never even tried.
        let admin = loopback(first + 1);
        let Ok(claim) = UdpSocket::bind(admin) else { return false };
        let is_free = TcpListener::bind(admin).is_ok() && [*first, first + 2].into_iter().all(is_bindable);
        let mut claims = EARLY_CLAIMS.lock().expect("nothing panics under this lock");
        if is_free && claims.len() < super::MAX_CLAIMS {
            claims.insert(admin, claim);
        }
        is_free
    };
    let free = firsts.clone().cycle().skip(start).take(firsts.len()).filter(is_free).take(count);
    let places: Vec<Place> = free.map(|port| Place { host: Ipv4Addr::LOCALHOST.to_string(), port }).collect();
    (places.len() == count).then_some(places).context("there are too few free ports on loopback")
}

/// Takes over the claim that [`free_places`] made on a node's ports, or else makes one.
pub(super) fn claim(admin: SocketAddr) -> Option<UdpSocket> {
    let early = EARLY_CLAIMS.lock().expect("nothing panics under this lock").remove(&admin);
    early.or_else(|| UdpSocket::bind(admin).ok())
}

fn loopback(port: u16) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, port).into()
}
