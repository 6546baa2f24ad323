//! Turning on features that change what relays store or vote on: one operator proposes, and all five endorse.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use serde::{Deserialize, Serialize};
use tessellate_node::cluster::node_name;
use tessellate_node::{NodeFile, Report, files};
use tessellate_wire::activation::{Activation, EndorsedActivation};
use tessellate_wire::ids::RELAYS;
use tessellate_wire::release::FEATURES;
use tessellate_wire::{Charter, Features, Federation, NodeId, Release};

use super::amending::OTHER_GENERATION;
use super::description::VERSION;
use super::seat::Seat;
use crate::output;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Proposal {
    version: u32,
    turn_on: EndorsedActivation,
}

#[derive(clap::Args)]
pub struct Evidence {
    /// For features: the node.toml of a running node. It is asked for its release, and for those of the nodes that it
    /// is connected to. Repeat it until all your nodes are among them
    #[arg(long, value_name = "NODE_TOML")]
    ask: Vec<PathBuf>,
    /// Ask no node. Make sure yourself that your federation file is current, that your nodes have any features, and
    /// that no rival change of keys is being endorsed
    #[arg(long, conflicts_with = "ask")]
    pub unchecked: bool,
}

/// With no names, all of this release's that are off.
pub fn propose(federation: &Federation, names: &[String]) -> anyhow::Result<()> {
    let number_of = |name: &String| {
        let feature = FEATURES.iter().find(|feature| feature.name == name);
        feature.map(|feature| feature.number).with_context(|| format!("this release has no feature {name:?}"))
    };
    let named: Features = names.iter().map(number_of).collect::<anyhow::Result<_>>()?;
    let off = Features::of_federation().without(federation.features);
    ensure!(off.contains(named), "already in use: {}", named.without(off));
    ensure!(!off.is_empty(), "every feature of this release is on");
    let features = if names.is_empty() { off } else { named };
    let activation = Activation { follows: federation.keys_hash(), features };
    let turn_on = EndorsedActivation { activation, endorsements: Vec::new() };
    output::bytes(toml::to_string(&Proposal { version: VERSION, turn_on })?.as_bytes(), None)?;
    Ok(())
}

impl Proposal {
    pub fn endorse(mut self, seat: &Seat, evidence: &Evidence, path: &Path) -> anyhow::Result<()> {
        let (federation, own) = (&seat.file.charter.federation, seat.signer.relay);
        let EndorsedActivation { activation, endorsements } = &mut self.turn_on;
        ensure!(activation.follows == federation.keys_hash(), OTHER_GENERATION);
        let features = activation.features;
        ensure_has("this program", Release::own(), features)?;
        if !evidence.unchecked {
            let releases = evidence.releases(federation)?;
            for (node, _) in federation.nodes() {
                let name = node_name(federation, node);
                match releases.get(&node) {
                    Some(release) => ensure_has(&name, *release, features)?,
                    None if node.relay == own => {
                        bail!(
                            "the release of {name} is not known: pass its node.toml with --ask, or --unchecked"
                        )
                    }
                    None => {}
                }
            }
        }
        endorsements.retain(|(relay, _)| *relay != own);
        endorsements.push((own, seat.signer.secret.sign(activation)));
        files::replace(path, toml::to_string(&self)?.as_bytes())?;
        let endorsers = self.turn_on.endorsers(federation).len();
        output::line(format!("turning on {features}: {endorsers} of the {RELAYS} endorsements needed"))?;
        Ok(())
    }

    pub fn apply(&self, charter: &Charter) -> anyhow::Result<Charter> {
        let mut amended = charter.clone();
        amended.activate(&self.turn_on)?;
        Ok(amended)
    }
}

impl Evidence {
    fn releases(&self, federation: &Federation) -> anyhow::Result<BTreeMap<NodeId, Release>> {
        let mut releases = BTreeMap::new();
        for path in &self.ask {
            let report = Report::fetch(NodeFile::load(path)?.listen.admin)?;
            ensure!(
                report.name == node_name(federation, report.id),
                "{} is of another federation",
                report.name
            );
            releases.insert(report.id, report.release);
            releases.extend(report.trunks.iter().filter_map(|trunk| Some((trunk.node, trunk.release?))));
        }
        Ok(releases)
    }
}

fn ensure_has(who: &str, release: Release, features: Features) -> anyhow::Result<()> {
    let lacking = features.without(release.features);
    ensure!(lacking.is_empty(), "{who} is of release {release}, which lacks {lacking}; upgrade it first");
    Ok(())
}
