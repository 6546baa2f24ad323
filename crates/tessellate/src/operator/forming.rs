//! From five key pairs to a running federation. Secret keys never leave the folder they are made in.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, anyhow, ensure};
use clap::Subcommand;
use tessellate_node::NodeFile;
use tessellate_node::config::Listen;
use tessellate_node::files::{self, KeyFile};
use tessellate_trust::{FederationFile, token_text};
use tessellate_wire::admission::{AdmissionToken, Grant, Holder};
use tessellate_wire::federation::{NodeInfo, Operator};
use tessellate_wire::ids::RELAYS;
use tessellate_wire::{Charter, Federation, LastingName, PublicKey, UserId};

use super::description::{Description, parse_node};
use super::seat::{Seat, SeatFiles, save_federation};
use crate::output;

#[derive(Subcommand)]
pub enum Command {
    /// Make a secret key for an operator or an app maker, and print its public key
    Keygen {
        /// The file to create
        #[arg(long)]
        keys: PathBuf,
        /// Add a key to an existing file, to rotate to
        #[arg(long)]
        add: bool,
    },
    /// Print your signed public description, for whoever assembles the federation
    Describe {
        /// Your secret keys
        #[arg(long)]
        keys: PathBuf,
        /// Your relay's name
        #[arg(long)]
        name: String,
        /// Each node's public address, for TCP and UDP. The nodes share the shards evenly
        #[arg(long = "node", required = true, value_name = "HOST:PORT[,BROWSER_URL]", value_parser = parse_node)]
        nodes: Vec<NodeInfo>,
        /// A name that will always lead to one of your gateways, even when all these nodes are gone
        #[arg(long, value_name = "HOST:PORT[,BROWSER_URL]")]
        lasting_name: Option<LastingName>,
    },
    /// Write the federation file from five descriptions, and print its fingerprint
    Assemble {
        /// The file to create
        #[arg(long)]
        federation: PathBuf,
        /// The app maker's public key, which signs admission tokens
        #[arg(long)]
        admission_key: PublicKey,
        #[arg(required = true)]
        descriptions: Vec<PathBuf>,
    },
    /// Print a federation's fingerprint, keys and nodes
    Show {
        /// The federation file
        #[arg(long)]
        federation: PathBuf,
    },
    /// Write node.toml for one of your nodes
    InitNode {
        #[command(flatten)]
        seat: SeatFiles,
        /// The node's number in your map
        #[arg(long)]
        number: u16,
        /// For a spare, which is not in your map yet and waits for `apply`: its address
        #[arg(long, value_name = "HOST:PORT[,BROWSER_URL]", value_parser = parse_node, conflicts_with = "first_boot")]
        node: Option<NodeInfo>,
        /// The node's folder
        #[arg(long)]
        dir: PathBuf,
        /// The federation has never run. Never use this for a node that is added or rebuilt later
        #[arg(long)]
        first_boot: bool,
    },
    /// As the app's maker, print an admission token
    Token {
        /// The maker's secret keys
        #[arg(long)]
        keys: PathBuf,
        /// Admit only this user [default: whoever holds the token]
        #[arg(long)]
        user: Option<UserId>,
        /// Have each node admit only so many new users a month by this token [default: any number]
        #[arg(long, value_name = "COUNT", conflicts_with = "user", value_parser = clap::value_parser!(u32).range(1..))]
        users_per_month: Option<u32>,
        /// [default: for ever]
        #[arg(long)]
        valid_days: Option<u32>,
        /// The lifetime in seconds, in place of days
        #[arg(long, value_name = "SECONDS", conflicts_with = "valid_days")]
        valid_for: Option<u32>,
    },
}

impl Command {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Command::Keygen { keys, add } => output::line(generate(&keys, add)?)?,
            Command::Describe { keys, name, mut nodes, lasting_name } => {
                let count = nodes.len();
                for (index, node) in nodes.iter_mut().enumerate() {
                    (node.number, node.shards) = (index.try_into()?, Federation::even_shards(index, count));
                }
                let operator = Operator {
                    name,
                    keys: Vec::new(),
                    map_version: 1,
                    nodes: nodes.into(),
                    tenures: Vec::new(),
                    lasting_name,
                    plan: Default::default(),
                };
                output::bytes(
                    toml::to_string(&Description::sign(operator, KeyFile::load(&keys)?.newest())?)?
                        .as_bytes(),
                    None,
                )?;
            }
            Command::Assemble { federation, admission_key, descriptions } => {
                ensure_new(&federation)?;
                let file = FederationFile { charter: assemble(admission_key, &descriptions)?, token: None };
                save_federation(&federation, &file)?;
                output::line(file.charter.federation.keys_hash())?;
            }
            Command::Show { federation } => {
                show(&FederationFile::load_signed(&federation)?.charter.federation)?
            }
            Command::InitNode { seat, number, node, dir, first_boot } => {
                init_node(seat, number, node, &dir, first_boot)?
            }
            Command::Token { keys, user, users_per_month, valid_days, valid_for } => {
                let now = SystemTime::UNIX_EPOCH.elapsed()?;
                let lifetime = valid_days
                    .map(|days| Duration::from_hours(24) * days)
                    .or(valid_for.map(|seconds| Duration::from_secs(seconds.into())));
                let expiry = lifetime.map(|lifetime| (now + lifetime).as_secs());
                let limited = users_per_month
                    .map(|limit| Holder::UsersPerMonth { limit, serial: now.as_nanos() as u64 });
                let holder = user.map(Holder::User).or(limited);
                let grant = Grant { holder: holder.unwrap_or_default(), expires_unix_s: expiry };
                output::line(token_text(&AdmissionToken::issue(KeyFile::load(&keys)?.newest(), grant)))?;
            }
        }
        Ok(())
    }
}

pub fn show_nodes(operator: &Operator) -> anyhow::Result<()> {
    output::lines(operator.lasting_name.iter().map(|name| format!("  lasting name {name}")))?;
    for NodeInfo { number, trunk_address, shards, .. } in operator.after_plan().nodes.iter() {
        let duty = if shards.is_empty() { "gateway only".into() } else { format!("shards {shards:?}") };
        output::line(format!("  {}-{number}  {trunk_address}  {duty}", operator.name))?;
    }
    Ok(())
}

fn generate(path: &Path, add: bool) -> anyhow::Result<PublicKey> {
    let secret = files::new_secret();
    let mut file = KeyFile::new(secret.clone());
    if add {
        file.secrets.splice(..0, KeyFile::load(path)?.secrets);
    } else {
        ensure_new(path)?;
    }
    file.save(path)?;
    Ok(secret.public())
}

fn assemble(admission_key: PublicKey, paths: &[PathBuf]) -> anyhow::Result<Charter> {
    let descriptions =
        paths.iter().map(|path| Description::load(path)).collect::<anyhow::Result<Vec<_>>>()?;
    let descriptions = <[Description; RELAYS]>::try_from(descriptions)
        .map_err(|given| anyhow!("a federation has {RELAYS} relays, not {}", given.len()))?;
    let relays = descriptions.each_ref().map(Description::operator);
    let charter = Charter {
        federation: Federation {
            generation: 0,
            features: tessellate_wire::Features::of_federation(),
            admission_key,
            token_keys: None,
            relays,
        },
        map_signatures: descriptions.map(|description| description.map_signature),
        amendments: Vec::new(),
        activations: Vec::new(),
    };
    charter.check_shape()?;
    Ok(charter)
}

fn show(federation: &Federation) -> anyhow::Result<()> {
    output::line(format!("fingerprint {}\ngeneration {}", federation.keys_hash(), federation.generation))?;
    for key in federation.admission_keys() {
        output::line(format!("admission key {key}"))?;
    }
    output::line(format!("features on: {}", federation.features))?;
    for operator in &federation.relays {
        output::line(format!(
            "{}  key {}  map version {}",
            operator.name,
            operator.current_key(),
            operator.map_version
        ))?;
        show_nodes(operator)?;
    }
    Ok(())
}

fn init_node(
    paths: SeatFiles,
    number: u16,
    spare: Option<NodeInfo>,
    dir: &Path,
    is_first_boot: bool,
) -> anyhow::Result<()> {
    let (federation, keys) = (std::path::absolute(&paths.federation)?, std::path::absolute(&paths.keys)?);
    let (seat, path) = (Seat::open(paths)?, dir.join(files::NODE_CONFIG));
    ensure_new(&path)?;
    let operator = seat.operator();
    let node = operator.nodes.iter().find(|node| node.number == number);
    if let Some((listed, spare)) = node.zip(spare.as_ref()) {
        ensure!(
            listed.trunk_address == spare.trunk_address,
            "you have a node {number} at {} already",
            listed.trunk_address
        );
    }
    let is_spare = node.is_none();
    let node = (node.or(spare.as_ref()))
        .with_context(|| format!("{} has no node {number}; for a spare, pass --node", operator.name))?;
    let is_founding = node.gained_at == 0 && operator.keys.len() == 1;
    ensure!(
        !is_first_boot || is_founding,
        "this node joins a federation that has run; leave out --first-boot"
    );
    let trunks = listen_address(&node.trunk_address)?;
    let listen = Listen {
        devices: node.device_address.as_deref().map(listen_address).transpose()?,
        trunks,
        admin: (Ipv4Addr::LOCALHOST, trunks.port().wrapping_add(1)).into(),
        metrics: None,
        balancers: Default::default(),
    };
    let blocklist = seat.blocklist()?;
    if !blocklist.blocked().is_empty() {
        blocklist.save(&dir.join(files::BLOCKLIST))?;
    }
    if is_spare {
        files::replace(&dir.join(files::SPARE), b"")?;
    }
    NodeFile { keys, ..NodeFile::new(number, federation, listen) }.save(&path)?;
    if is_first_boot {
        files::replace(&dir.join(files::FIRST_BOOT), b"")?;
    }
    if node.browser_url.is_some() {
        output::note("This node serves browsers: add a [browsers] section with its certificate to the file.");
    }
    output::line(path.display())?;
    Ok(())
}

/// A public address may belong to a router, so the node listens on all of its own.
fn listen_address(advertised: &str) -> anyhow::Result<SocketAddr> {
    Ok(match advertised.parse::<SocketAddr>() {
        Ok(address) if address.ip().is_loopback() => address,
        _ => (
            tessellate_trust::addresses::everywhere(),
            advertised.rsplit(':').next().unwrap_or_default().parse().context("an address is HOST:PORT")?,
        )
            .into(),
    })
}

fn ensure_new(path: &Path) -> anyhow::Result<()> {
    ensure!(!path.exists(), "{} exists already", path.display());
    Ok(())
}
