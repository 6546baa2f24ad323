//! An operator at work on its copy of the federation file.

use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use tessellate_node::Blocklist;
use tessellate_node::files::{self, KeyFile};
use tessellate_trust::{FederationFile, toml_file};
use tessellate_wire::charter::Amendment;
use tessellate_wire::federation::{NodeInfo, Operator};
use tessellate_wire::{Charter, LastingName, PublicKey, RelaySigner, Signature};

use super::description::VERSION;

/// Where the example unit keeps each node.
const NODE_FOLDERS: &str = "/var/lib/tessellate";

#[derive(clap::Args)]
pub struct SeatFiles {
    /// The federation file
    #[arg(long)]
    pub federation: PathBuf,
    /// Your secret keys
    #[arg(long)]
    pub keys: PathBuf,
}

pub struct Seat {
    pub file: FederationFile,
    pub keys: KeyFile,
    pub signer: RelaySigner,
    paths: SeatFiles,
}

/// What the keys have signed. It lies beside them, and stops an out-of-date federation file from leading
/// to two maps of one version, or two amendments of one generation.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Ledger {
    version: u32,
    map_version: u64,
    /// The key that signed that map. Once it is retired, a map of its that had not spread counts for nothing.
    signed_by: Option<PublicKey>,
    /// Of every node that has been in a map. Release 0.4 did not record it.
    highest_number: Option<u16>,
    endorsed: Vec<Amendment>,
}

impl Seat {
    pub fn open(paths: SeatFiles) -> anyhow::Result<Seat> {
        let federation = paths.federation.clone();
        Seat::open_near(paths, &federation)
    }

    /// Also takes up what a node has learned whose folder holds `neighbour`.
    pub fn open_near(paths: SeatFiles, neighbour: &Path) -> anyhow::Result<Seat> {
        let (mut file, keys) = (FederationFile::load_signed(&paths.federation)?, KeyFile::load(&paths.keys)?);
        take_up_learned(&mut file, &[&paths.federation, neighbour]);
        let signer = keys.signer(&file.charter.federation).with_context(|| {
            format!(
                "no key in {} is a relay's current key in {}",
                paths.keys.display(),
                paths.federation.display()
            )
        })?;
        Ok(Seat { file, keys, signer, paths })
    }

    pub fn operator(&self) -> &Operator {
        self.file.charter.federation.operator(self.signer.relay)
    }

    /// Returns whether the file of keys has the seat's current one in this charter.
    pub fn adopt_key_of(&mut self, charter: &Charter) -> bool {
        let signer = self.keys.signer(&charter.federation).filter(|it| it.relay == self.signer.relay);
        signer.map(|signer| self.signer = signer).is_some()
    }

    /// Keeps other commands that take it from signing with this copy of the keys, until the file is dropped.
    pub fn lock(&self) -> anyhow::Result<File> {
        let keys = File::open(&self.paths.keys)?;
        keys.try_lock().context("another command is changing your nodes")?;
        Ok(keys)
    }

    /// For the next map that is published.
    pub fn set_lasting_name(&mut self, name: Option<LastingName>) {
        self.file.charter.federation.relays[self.signer.relay.index()].lasting_name = name;
    }

    /// Signs `nodes` as the next map, and writes the federation file. All shards move at once, as they must from a
    /// node that is gone.
    pub fn publish(&mut self, nodes: Vec<NodeInfo>) -> anyhow::Result<()> {
        self.sign_next_map(nodes, Operator::set_next_map)
    }

    /// The same, but the nodes move the shards a few at a time, while both ends of each move run.
    pub fn publish_plan(&mut self, nodes: Vec<NodeInfo>) -> anyhow::Result<()> {
        self.sign_next_map(nodes, Operator::plan_next_map)
    }

    pub fn call_off_plan(&mut self) -> anyhow::Result<()> {
        self.sign_next_map(self.operator().nodes.to_vec(), |operator, nodes| {
            *operator = operator.without_plan();
            operator.set_next_map(nodes);
        })
    }

    fn sign_next_map(
        &mut self,
        nodes: Vec<NodeInfo>,
        change: fn(&mut Operator, Vec<NodeInfo>),
    ) -> anyhow::Result<()> {
        self.sign_next_map_if(nodes, change, |_| Ok(true)).map(drop)
    }

    /// Returns whether the map `is_taken`. If not, it is forgotten, and its version stays free.
    pub fn sign_next_map_if(
        &mut self,
        nodes: Vec<NodeInfo>,
        change: impl FnOnce(&mut Operator, Vec<NodeInfo>),
        is_taken: impl FnOnce(&Charter) -> anyhow::Result<bool>,
    ) -> anyhow::Result<bool> {
        let _turn = self.await_turn()?;
        let mut ledger = self.current_ledger()?;
        let numbers = nodes.iter().map(|node| node.number);
        ledger.highest_number = Some(numbers.fold(self.highest_number(&ledger), u16::max));
        ledger.signed_by = Some(self.signer.secret.public());
        let (mut charter, seat) = (self.file.charter.clone(), self.signer.relay);
        let operator = &mut charter.federation.relays[seat.index()];
        change(operator, nodes);
        ledger.map_version = operator.after_plan().map_version;
        charter.check_shape()?;
        charter.sign_map(seat, &self.signer.secret);
        if !is_taken(&charter)? {
            return Ok(false);
        }
        self.file.charter = charter;
        save_federation(&self.paths.federation, &self.file)?;
        self.save(&ledger).map(|()| true)
    }

    /// What a further change starts from. The nodes may have carried out the plan without the file showing it.
    pub fn settled(&self) -> Operator {
        self.operator().after_plan()
    }

    /// A number is never used twice, so that a dropped node that starts again cannot pass for a new one.
    pub fn unused_number(&self) -> anyhow::Result<u16> {
        self.highest_number(&self.ledger()?).checked_add(1).context("there are no numbers left")
    }

    /// Without a record, each map after the first may have dropped one node with a higher number than those that are left.
    fn highest_number(&self, ledger: &Ledger) -> u16 {
        let listed = self.operator().nodes.iter().map(|node| node.number).max().unwrap_or(0);
        let dropped = self.operator().map_version.saturating_sub(1).try_into().unwrap_or(u16::MAX);
        ledger.highest_number.map_or(listed.saturating_add(dropped), |highest| highest.max(listed))
    }

    pub fn endorse(&self, amendment: &Amendment) -> anyhow::Result<Signature> {
        let _turn = self.await_turn()?;
        let mut ledger = self.ledger()?;
        if let Some(earlier) = ledger.endorsed.iter().find(|earlier| earlier.follows == amendment.follows) {
            ensure!(
                earlier == amendment,
                "you have endorsed another change to these keys, and only one may pass"
            );
        } else {
            ledger.endorsed.push(amendment.clone());
            self.save(&ledger)?;
        }
        Ok(self.signer.secret.sign(amendment))
    }

    /// Fails if these keys have signed a later map than the file has.
    pub fn ensure_current(&self) -> anyhow::Result<()> {
        self.current_ledger().map(drop)
    }

    /// Has the nodes' rulings too, as the last `block` or `unblock` found them, and so outlasts every node.
    pub fn blocklist(&self) -> anyhow::Result<Blocklist> {
        Blocklist::load(&self.blocklist_path())
    }

    pub fn keep_blocklist(&self, list: &Blocklist) -> anyhow::Result<()> {
        let _turn = self.await_turn()?;
        let mut kept = self.blocklist()?;
        kept.merge(list);
        kept.save(&self.blocklist_path())
    }

    fn blocklist_path(&self) -> PathBuf {
        self.paths.keys.with_added_extension("blocked")
    }

    /// Commands read and replace the files beside the keys in turn, each until it drops what this returns.
    fn await_turn(&self) -> anyhow::Result<File> {
        let folder = File::open(files::folder_of(&self.paths.keys))?;
        folder.lock()?;
        Ok(folder)
    }

    fn current_ledger(&self) -> anyhow::Result<Ledger> {
        let (ledger, found) = (self.ledger()?, self.settled().map_version);
        let retired = self.operator().keys.split_last().map_or(&[][..], |(_, retired)| retired);
        let is_void = ledger.signed_by.is_some_and(|key| retired.contains(&key));
        ensure!(
            ledger.map_version <= found || is_void,
            "{} has version {found} of your map, and you have signed version {}; `operator merge` the newer file first",
            self.paths.federation.display(),
            ledger.map_version
        );
        Ok(ledger)
    }

    fn ledger(&self) -> anyhow::Result<Ledger> {
        if !self.ledger_path().exists() {
            return Ok(Ledger {
                version: VERSION,
                map_version: 0,
                signed_by: None,
                highest_number: None,
                endorsed: Vec::new(),
            });
        }
        Ok(toml_file::read(&self.ledger_path(), |text| toml_file::parse_versioned(text, VERSION))?)
    }

    fn save(&self, ledger: &Ledger) -> anyhow::Result<()> {
        files::replace(&self.ledger_path(), toml::to_string(ledger)?.as_bytes())
    }

    fn ledger_path(&self) -> PathBuf {
        self.paths.keys.with_added_extension("signed")
    }
}

/// Nodes never write the operator's file, so it may lack maps and keys that the nodes on this machine have learned.
/// What does not load, or is of another federation, is passed over.
pub fn take_up_learned(file: &mut FederationFile, neighbours: &[&Path]) {
    let installed = std::fs::read_dir(NODE_FOLDERS).into_iter().flatten().flatten().map(|entry| entry.path());
    for folder in installed.chain(neighbours.iter().map(|path| files::folder_of(path).to_owned())) {
        let learned = FederationFile::load_signed(&folder.join(files::LEARNED_FEDERATION));
        if let Ok(Ok(Some(merged))) = learned.map(|learned| file.charter.merge(&learned.charter)) {
            file.charter = merged;
        }
    }
}

pub fn save_federation(path: &Path, file: &FederationFile) -> anyhow::Result<()> {
    files::replace(path, file.to_toml().as_bytes())
}
