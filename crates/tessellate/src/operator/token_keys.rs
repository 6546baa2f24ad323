//! Changing the keys that sign tokens: anyone proposes, and a majority of the operators endorse.

use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::ensure;
use serde::{Deserialize, Serialize};
use tessellate_node::files;
use tessellate_wire::admission::{EndorsedTokenKeys, TokenKeys};
use tessellate_wire::ids::MAJORITY;
use tessellate_wire::{Charter, Federation, PublicKey};

use super::amending::OTHER_GENERATION;
use super::description::VERSION;
use super::seat::Seat;
use crate::output;

/// A list with the last possible date could never be replaced.
const MOST_AHEAD: Duration = Duration::from_hours(24);

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Proposal {
    version: u32,
    token_keys: EndorsedTokenKeys,
}

pub fn propose(federation: &Federation, keys: Vec<PublicKey>) -> anyhow::Result<()> {
    let after_the_last = federation.token_keys_rank().map_or(0, |(_, unix_ms)| unix_ms.saturating_add(1));
    let is_same_generation = federation.token_keys_rank().is_some_and(|(of, _)| of == federation.generation);
    let list = TokenKeys {
        follows: federation.keys_hash(),
        generation: federation.generation,
        proposed_unix_ms: unix_ms(Duration::ZERO)?.max(if is_same_generation { after_the_last } else { 0 }),
        keys,
    };
    let token_keys = EndorsedTokenKeys { list, endorsements: Vec::new() };
    token_keys.check_shape()?;
    output::bytes(toml::to_string(&Proposal { version: VERSION, token_keys })?.as_bytes(), None)?;
    Ok(())
}

impl Proposal {
    pub fn endorse(mut self, seat: &Seat, path: &Path) -> anyhow::Result<()> {
        let (federation, own) = (&seat.file.charter.federation, seat.signer.relay);
        self.token_keys.check_shape()?;
        self.ensure_not_overtaken(federation)?;
        let EndorsedTokenKeys { list, endorsements } = &mut self.token_keys;
        ensure!(list.follows == federation.keys_hash(), OTHER_GENERATION);
        ensure!(list.proposed_unix_ms <= unix_ms(MOST_AHEAD)?, "the proposal is dated over a day ahead");
        endorsements.retain(|(relay, _)| *relay != own);
        endorsements.push((own, seat.signer.secret.sign(list)));
        files::replace(path, toml::to_string(&self)?.as_bytes())?;
        let keys = &self.token_keys.list.keys;
        for key in keys {
            output::line(format!("tokens of {key} will be taken"))?;
        }
        for key in federation.admission_keys().iter().filter(|key| !keys.contains(key)) {
            output::line(format!("tokens of {key} will be refused"))?;
        }
        let endorsers = self.token_keys.endorsers(federation).len();
        output::line(format!("{endorsers} of the {MAJORITY} endorsements needed"))?;
        Ok(())
    }

    pub fn apply(&self, charter: &Charter) -> anyhow::Result<Charter> {
        self.ensure_not_overtaken(&charter.federation)?;
        let mut amended = charter.clone();
        amended.change_token_keys(&self.token_keys)?;
        Ok(amended)
    }

    fn ensure_not_overtaken(&self, federation: &Federation) -> anyhow::Result<()> {
        let is_latest = Some(self.token_keys.list.rank()) >= federation.token_keys_rank();
        ensure!(is_latest, "a later list of token keys is in force; make a new proposal");
        Ok(())
    }
}

fn unix_ms(ahead: Duration) -> anyhow::Result<u64> {
    Ok((SystemTime::UNIX_EPOCH.elapsed()? + ahead).as_millis().try_into()?)
}
