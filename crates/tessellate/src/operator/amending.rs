//! Changing a seat's key: one operator proposes, a majority endorse, and anyone applies the result.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use clap::Subcommand;
use serde::{Deserialize, Serialize};
use tessellate_node::trunk::NewerKey;
use tessellate_node::{Report, files};
use tessellate_trust::{FederationFile, toml_file};
use tessellate_wire::charter::{Amendment, Endorsed};
use tessellate_wire::federation::Operator;
use tessellate_wire::ids::MAJORITY;
use tessellate_wire::{Charter, Federation, PublicKey, RelayId, RelaySet, Signature};

use super::description::{Description, VERSION};
use super::fleet::{Answer, Fleet};
use super::seat::{Seat, SeatFiles, save_federation, take_up_learned};
use super::{activating, consulting, rivals, token_keys};
use crate::output;

pub const OTHER_GENERATION: &str = "the proposal is for another federation or generation; `operator merge` the newest file, and propose from that";

#[derive(Subcommand)]
pub enum Command {
    /// Print a proposal to move your seat to the key that you made with `keygen --add`
    ProposeKey {
        #[command(flatten)]
        seat: SeatFiles,
    },
    /// Print a proposal to give a relay's seat to a new operator
    ProposeOperator {
        /// The federation file
        #[arg(long)]
        federation: PathBuf,
        /// The name of the relay that leaves
        #[arg(long)]
        replace: String,
        /// The newcomer's description
        description: PathBuf,
    },
    /// Print a proposal to turn on features that change what relays store or vote on
    ProposeFeatures {
        /// The federation file
        #[arg(long)]
        federation: PathBuf,
        /// By default, all of this release's that are off
        features: Vec<String>,
    },
    /// Print a proposal that these keys sign tokens, and no others
    ProposeTokenKeys {
        /// The federation file
        #[arg(long)]
        federation: PathBuf,
        /// The maker's public keys. Keep the present one among them while its tokens should work
        #[arg(required = true)]
        keys: Vec<PublicKey>,
    },
    /// Add your signature to a proposal
    Endorse {
        #[command(flatten)]
        seat: SeatFiles,
        #[command(flatten)]
        evidence: activating::Evidence,
        proposal: PathBuf,
    },
    /// Apply an endorsed proposal to a federation file. Keys take three operators, and features all five
    Amend {
        /// The federation file
        #[arg(long)]
        federation: PathBuf,
        /// Ask no relay. Make sure yourself that the file has the newest maps and token keys
        #[arg(long)]
        unchecked: bool,
        proposal: PathBuf,
    },
    /// Bring a federation file up to date with whatever another copy proves to be newer
    Merge {
        /// The federation file
        #[arg(long)]
        federation: PathBuf,
        /// The other copy, such as a node's federation.learned.toml
        other: PathBuf,
    },
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Proposal {
    version: u32,
    /// An operator takes its own seat anew, as after the loss of its key, so its map is no outdated one.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    starts_afresh: bool,
    change: Endorsed,
    /// The seat as it will be.
    description: Description,
}

enum Proposed {
    Features(activating::Proposal),
    TokenKeys(token_keys::Proposal),
    SeatKey,
}

impl Proposed {
    fn load(path: &Path) -> anyhow::Result<Proposed> {
        Ok(toml_file::read(path, |text| {
            let sections: toml::Table = toml_file::parse(text)?;
            if sections.contains_key("turn_on") {
                toml_file::parse_versioned(text, VERSION).map(Proposed::Features)
            } else if sections.contains_key("token_keys") {
                toml_file::parse_versioned(text, VERSION).map(Proposed::TokenKeys)
            } else {
                Ok(Proposed::SeatKey)
            }
        })?)
    }
}

impl Command {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Command::ProposeKey { seat } => {
                let seat = Seat::open(seat)?;
                seat.ensure_current()?;
                let (operator, key) = (seat.settled(), seat.keys.newest());
                ensure!(
                    key.public() != operator.current_key(),
                    "make the new key first, with `keygen --add`"
                );
                propose(
                    &seat.file.charter.federation,
                    seat.signer.relay,
                    Description::sign(operator, key)?,
                    false,
                )
            }
            Command::ProposeOperator { federation, replace, description } => {
                let federation = FederationFile::load_signed(&federation)?.charter.federation;
                let seat = RelayId::ALL.into_iter().find(|seat| federation.operator(*seat).name == replace);
                let seat = seat.with_context(|| format!("no relay is called {replace:?}"))?;
                let description = Description::load(&description)?;
                let starts_afresh = description.name == replace;
                propose(&federation, seat, description, starts_afresh)
            }
            Command::ProposeFeatures { federation, features } => {
                activating::propose(&FederationFile::load_signed(&federation)?.charter.federation, &features)
            }
            Command::ProposeTokenKeys { federation, keys } => {
                token_keys::propose(&FederationFile::load_signed(&federation)?.charter.federation, keys)
            }
            Command::Endorse { seat, evidence, proposal: path } => match Proposed::load(&path)? {
                Proposed::Features(features) => features.endorse(&Seat::open(seat)?, &evidence, &path),
                Proposed::TokenKeys(keys) => keys.endorse(&consult_nodes(seat, &evidence)?.0.seat, &path),
                Proposed::SeatKey => {
                    let (fleet, reports) = consult_nodes(seat, &evidence)?;
                    endorse(&fleet, &reports, &evidence, &path)
                }
            },
            Command::Amend { federation, unchecked, proposal } => {
                update(&federation, |charter| amend(charter, &proposal, unchecked))
            }
            Command::Merge { federation, other } => {
                update(&federation, |_| Ok(FederationFile::load(&other)?.charter))
            }
        }
    }
}

impl Proposal {
    fn load(path: &Path) -> anyhow::Result<Proposal> {
        Ok(toml_file::read(path, |text| toml_file::parse_versioned(text, VERSION))?)
    }

    fn checked(self, federation: &Federation) -> anyhow::Result<Proposal> {
        let Amendment { follows, key, seat } = self.change.amendment;
        ensure!(follows == federation.keys_hash(), OTHER_GENERATION);
        ensure!(key == self.description.clone().checked()?.key, "the proposal names two keys");
        let (proposed, present) = (self.description.operator(), federation.operator(seat).after_plan());
        ensure!(
            !self.is_rotation(federation) || proposed.map_version >= present.map_version,
            "{} has changed its nodes since it proposed this key, and has to make a new proposal",
            present.name
        );
        Ok(self)
    }

    fn is_rotation(&self, federation: &Federation) -> bool {
        !self.starts_afresh && self.description.name == federation.operator(self.change.amendment.seat).name
    }

    fn apply(self, charter: &Charter) -> anyhow::Result<Charter> {
        let (mut amended, seat) = (charter.clone(), self.change.amendment.seat.index());
        amended.amend(self.change)?;
        let keys = amended.federation.relays[seat].keys.clone();
        amended.federation.relays[seat] = Operator { keys, ..self.description.operator() };
        amended.map_signatures[seat] = self.description.map_signature;
        Ok(amended)
    }
}

/// Running nodes would take an outdated proposal's map, and ignore an outdated list of token keys.
fn amend(charter: &Charter, path: &Path, unchecked: bool) -> anyhow::Result<Charter> {
    let (proposed, mut newest) = (Proposed::load(path)?, charter.clone());
    if !unchecked && !matches!(proposed, Proposed::Features(_)) {
        // One of them may hide what is new.
        let is_enough = |reached: &RelaySet| reached.len() > 1;
        ensure!(
            is_enough(&rivals::repeat_until(|| consulting::take_up_newest(&mut newest), is_enough)),
            "fewer than two relays answer; pass --unchecked if you are sure that your federation file is current"
        );
    }
    match proposed {
        Proposed::Features(features) => features.apply(&newest),
        Proposed::TokenKeys(keys) => keys.apply(&newest),
        Proposed::SeatKey => {
            let proposal = Proposal::load(path)?;
            if newest.amendments.iter().any(|passed| passed.amendment == proposal.change.amendment) {
                return Ok(newest);
            }
            proposal.checked(&newest.federation)?.apply(&newest)
        }
    }
}

fn propose(
    federation: &Federation,
    seat: RelayId,
    description: Description,
    starts_afresh: bool,
) -> anyhow::Result<()> {
    let is_used = federation.relays.iter().any(|operator| operator.keys.contains(&description.key));
    ensure!(!is_used, "that key has been in the federation before");
    let amendment = Amendment { follows: federation.keys_hash(), seat, key: description.key };
    let change = Endorsed { amendment, endorsements: Vec::new() };
    output::bytes(
        toml::to_string(&Proposal { version: VERSION, starts_afresh, change, description })?.as_bytes(),
        None,
    )?;
    Ok(())
}

/// Nodes never write the operator's file, and would ignore what is signed for keys that they have left behind.
fn consult_nodes(files: SeatFiles, evidence: &activating::Evidence) -> anyhow::Result<(Fleet, Vec<Report>)> {
    let (mut fleet, mut reports) = (Fleet::from(Seat::open(files)?), Vec::new());
    if evidence.unchecked {
        return Ok((fleet, reports));
    }
    let is_heard =
        |answer: &Answer<Report>| answer.outcome.as_ref().err().is_none_or(|error| error.is::<NewerKey>());
    for Answer { name, outcome, .. } in
        rivals::repeat_until(|| fleet.survey(), |all| all.iter().any(is_heard))
    {
        match outcome {
            Ok(report) => reports.push(report),
            Err(error) if error.is::<NewerKey>() => return Err(error.context(name)),
            Err(_) => {}
        }
    }
    ensure!(
        !reports.is_empty(),
        "none of your nodes answers; pass --unchecked if you are sure that your federation file is current"
    );
    Ok((fleet, reports))
}

/// The first look keeps an operator from binding itself to a proposal that has already lost.
fn sign_unrivalled(fleet: &Fleet, amendment: &Amendment, is_checked: bool) -> anyhow::Result<Signature> {
    let caller = fleet.caller();
    if !is_checked {
        let signature = fleet.seat.endorse(amendment)?;
        rivals::tell_relays(&caller, amendment);
        return Ok(signature);
    }
    rivals::ensure_none(&caller, amendment)?;
    let signature = fleet.seat.endorse(amendment)?;
    rivals::declare(&caller, amendment)?;
    rivals::ensure_none(&caller, amendment)?;
    Ok(signature)
}

/// A new operator starts with empty disks, which it fills from three other relays.
fn could_refill(seat: RelayId, report: &Report) -> bool {
    let unfit = report.core.peers.iter().filter(|peer| !(peer.is_up && peer.can_vote && peer.is_repaired));
    let own = (!report.core.is_repaired).then_some(report.id.relay);
    let unfit: RelaySet = unfit.map(|peer| peer.node.relay).chain(own).chain([seat]).collect();
    RelayId::ALL.len() - unfit.len() >= MAJORITY
}

fn endorse(
    fleet: &Fleet,
    reports: &[Report],
    evidence: &activating::Evidence,
    path: &Path,
) -> anyhow::Result<()> {
    let seat = &fleet.seat;
    let federation = &seat.file.charter.federation;
    let mut proposal = Proposal::load(path)?.checked(federation)?;
    ensure!(
        proposal.is_rotation(federation)
            || reports.iter().all(|it| could_refill(proposal.change.amendment.seat, it)),
        "fewer than three of the other relays could fill the newcomer; wait for them, or pass --unchecked"
    );
    let change = &mut proposal.change;
    change.endorsements.retain(|(relay, _)| *relay != seat.signer.relay);
    change
        .endorsements
        .push((seat.signer.relay, sign_unrivalled(fleet, &change.amendment, !evidence.unchecked)?));
    let (old, endorsers) =
        (&federation.operator(change.amendment.seat).name, change.endorsers(federation).len());
    files::replace(path, toml::to_string(&proposal)?.as_bytes())?;
    let Description { name, key, .. } = proposal.description;
    output::line(format!(
        "the seat of {old} goes to {name} with key {key}: {endorsers} of the {MAJORITY} endorsements needed"
    ))?;
    Ok(())
}

/// Takes only what a node or a device would, and prints the fingerprint.
fn update(path: &Path, offer: impl FnOnce(&Charter) -> anyhow::Result<Charter>) -> anyhow::Result<()> {
    let mut file = FederationFile::load_signed(path)?;
    let mut newest = file.clone();
    take_up_learned(&mut newest, &[path]);
    let offered = offer(&newest.charter)?;
    if let Some(merged) = file.charter.merge(&offered)? {
        file.charter = merged;
        save_federation(path, &file)?;
    }
    file.charter.check_no_rival_map(&offered)?;
    output::line(file.charter.federation.keys_hash())?;
    Ok(())
}
