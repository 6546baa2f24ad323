//! Changing a seat's key: one operator proposes, a majority endorse, and anyone applies the result.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use clap::Subcommand;
use serde::{Deserialize, Serialize};
use tessellate_node::files;
use tessellate_trust::{FederationFile, toml_file};
use tessellate_wire::charter::{Amendment, Endorsed};
use tessellate_wire::federation::Operator;
use tessellate_wire::ids::MAJORITY;
use tessellate_wire::{Charter, Federation, PublicKey, RelayId};

use super::description::{Description, VERSION};
use super::seat::{Seat, SeatFiles, save_federation};
use super::{activating, token_keys};
use crate::output;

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
                propose(&seat.file.charter.federation, seat.signer.relay, Description::sign(operator, key)?)
            }
            Command::ProposeOperator { federation, replace, description } => {
                let federation = FederationFile::load_signed(&federation)?.charter.federation;
                let seat = RelayId::ALL.into_iter().find(|seat| federation.operator(*seat).name == replace);
                let seat = seat.with_context(|| format!("no relay is called {replace:?}"))?;
                propose(&federation, seat, Description::load(&description)?)
            }
            Command::ProposeFeatures { federation, features } => {
                activating::propose(&FederationFile::load_signed(&federation)?.charter.federation, &features)
            }
            Command::ProposeTokenKeys { federation, keys } => {
                token_keys::propose(&FederationFile::load_signed(&federation)?.charter.federation, keys)
            }
            Command::Endorse { seat, evidence, proposal: path } => match Proposed::load(&path)? {
                Proposed::Features(features) => features.endorse(&Seat::open(seat)?, &evidence, &path),
                Proposed::TokenKeys(keys) => keys.endorse(&Seat::open(seat)?, &path),
                Proposed::SeatKey => endorse(&Seat::open(seat)?, &path),
            },
            Command::Amend { federation, proposal: path } => {
                update(&federation, |charter| match Proposed::load(&path)? {
                    Proposed::Features(features) => features.apply(charter),
                    Proposed::TokenKeys(keys) => keys.apply(charter),
                    Proposed::SeatKey => Proposal::load(&path, &charter.federation)?.apply(charter),
                })
            }
            Command::Merge { federation, other } => {
                update(&federation, |_| Ok(FederationFile::load(&other)?.charter))
            }
        }
    }
}

impl Proposal {
    fn load(path: &Path, federation: &Federation) -> anyhow::Result<Proposal> {
        let proposal: Proposal = toml_file::read(path, |text| toml_file::parse_versioned(text, VERSION))?;
        let Amendment { follows, key, .. } = proposal.change.amendment;
        ensure!(follows == federation.keys_hash(), "the proposal is for another federation or generation");
        ensure!(key == proposal.description.clone().checked()?.key, "the proposal names two keys");
        Ok(proposal)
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

fn propose(federation: &Federation, seat: RelayId, description: Description) -> anyhow::Result<()> {
    let is_used = federation.relays.iter().any(|operator| operator.keys.contains(&description.key));
    ensure!(!is_used, "that key has been in the federation before");
    let amendment = Amendment { follows: federation.keys_hash(), seat, key: description.key };
    let change = Endorsed { amendment, endorsements: Vec::new() };
    output::bytes(toml::to_string(&Proposal { version: VERSION, change, description })?.as_bytes(), None)?;
    Ok(())
}

fn endorse(seat: &Seat, path: &Path) -> anyhow::Result<()> {
    let federation = &seat.file.charter.federation;
    let mut proposal = Proposal::load(path, federation)?;
    let change = &mut proposal.change;
    change.endorsements.retain(|(relay, _)| *relay != seat.signer.relay);
    change.endorsements.push((seat.signer.relay, seat.endorse(&change.amendment)?));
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
    let offered = offer(&file.charter)?;
    if let Some(merged) = file.charter.merge(&offered)? {
        file.charter = merged;
        save_federation(path, &file)?;
    }
    file.charter.check_no_rival_map(&offered)?;
    output::line(file.charter.federation.keys_hash())?;
    Ok(())
}
