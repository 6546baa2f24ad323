//! A federation with the signatures that let anyone who knows an older one follow it.
//!
//! An operator signs its own map of nodes. A seat's key changes only by an amendment that a majority of
//! the seats endorse. Whoever carries a charter needs no trust, since [`Charter::merge`] checks all news.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::activation::EndorsedActivation;
use crate::admission::{MAX_TOKEN_KEYS, TokenKeysRank};
use crate::federation::{NodeInfo, Operator};
use crate::ids::{MAJORITY, RELAYS, SHARDS};
use crate::plan::Plan;
use crate::tenure::Tenure;
use crate::{
    Features, Federation, Hash, LastingName, PublicKey, RelayId, RelaySet, SecretKey, Signable, Signature,
};

/// In one operator's map. Every node and device holds all five maps.
pub const MAX_NODES: usize = 1024;
const MAX_ADDRESS_BYTES: usize = 255;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Charter {
    pub federation: Federation,
    /// Each seat's current key over its [`ShardMap`].
    pub map_signatures: [Signature; RELAYS],
    /// One for each generation so far, oldest first.
    pub amendments: Vec<Endorsed>,
    /// Each has turned on at least one of the federation's features.
    pub activations: Vec<EndorsedActivation>,
}

/// Tells cheaply whether two federations differ in age.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Edition {
    pub generation: u32,
    pub map_versions: [u64; RELAYS],
    #[serde(default)]
    pub features: Features,
    #[serde(default)]
    pub token_keys: Option<TokenKeysRank>,
}

/// What an operator signs about its nodes.
#[derive(PartialEq, Serialize)]
pub struct ShardMap<'a> {
    pub name: &'a str,
    pub version: u64,
    pub nodes: &'a [NodeInfo],
    /// Left out if there are none, so that the signatures of earlier releases hold.
    #[serde(skip_serializing_if = "<[_]>::is_empty")]
    pub tenures: &'a [Tenure],
    /// Likewise. It cannot pass for a list of one tenure, which would begin with shard 0 where this has its length.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lasting_name: Option<&'a LastingName>,
    /// Likewise. It always follows tenures, and a zero before it keeps it from passing for a name.
    #[serde(skip_serializing_if = "is_unplanned")]
    pub plan: (u8, &'a Plan),
}

fn is_unplanned((_, plan): &(u8, &Plan)) -> bool {
    plan.is_empty()
}

impl Signable for ShardMap<'_> {
    const PURPOSE: &'static str = "tessellate shard map";
}

/// One seat's part of a charter.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedMap {
    pub seat: RelayId,
    pub operator: Operator,
    pub signature: Signature,
}

/// Gives a seat a new key, whether its operator stays or is replaced.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Amendment {
    /// The [`Federation::keys_hash`] that it applies to.
    pub follows: Hash,
    pub seat: RelayId,
    pub key: PublicKey,
}

impl Signable for Amendment {
    const PURPOSE: &'static str = "tessellate amendment";
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Endorsed {
    pub amendment: Amendment,
    pub endorsements: Vec<(RelayId, Signature)>,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum CharterError {
    #[error("relay {}: {problem}", .seat.index())]
    Seat { seat: RelayId, problem: String },
    #[error("the keys, the generation, the features and the amendments do not add up")]
    History,
    #[error("it describes another federation, or another history of this one")]
    Unrelated,
    #[error("an amendment has {0} valid endorsements and needs {MAJORITY}")]
    TooFewEndorsements(usize),
    #[error("features are turned on by all {RELAYS} operators, and {0} have validly endorsed these")]
    NotUnanimous(usize),
    #[error("1 to {MAX_TOKEN_KEYS} keys may sign tokens")]
    TokenKeyCount,
}

impl Charter {
    /// Checks what [`Federation`]'s methods rely on, and no signature. Enough for a file that is itself
    /// the root of trust.
    pub fn check_shape(&self) -> Result<(), CharterError> {
        let relays = &self.federation.relays;
        for seat in RelayId::ALL {
            let operator = &relays[seat.index()];
            // A set, since an unverified charter may list any number of keys.
            let others: BTreeSet<_> = seat.others().flat_map(|other| &relays[other.index()].keys).collect();
            operator.check_shape().map_err(|problem| CharterError::Seat { seat, problem })?;
            if operator.keys.iter().any(|key| others.contains(key)) {
                return Err(CharterError::Seat { seat, problem: "another relay has the same key".into() });
            }
            if seat.others().any(|other| relays[other.index()].name == operator.name) {
                return Err(CharterError::Seat { seat, problem: "another relay has the same name".into() });
            }
        }
        let later_keys: usize = relays.iter().map(|operator| operator.keys.len() - 1).sum();
        let adds_up =
            later_keys == self.amendments.len() && later_keys == self.federation.generation as usize;
        let is_on =
            |endorsed: &EndorsedActivation| self.federation.features.contains(endorsed.activation.features);
        (adds_up && self.activations.iter().all(is_on)).then_some(()).ok_or(CharterError::History)
    }

    pub fn check_map_signature(&self, seat: RelayId) -> Result<(), CharterError> {
        let operator = self.federation.operator(seat);
        if operator.current_key().verifies(&operator.map(), &self.map_signatures[seat.index()]) {
            return Ok(());
        }
        Err(CharterError::Seat { seat, problem: "its name and nodes are not signed by its key".into() })
    }

    /// Fails if an operator has signed two maps as one version. [`Charter::merge`] keeps the one that it has.
    pub fn check_no_rival_map(&self, other: &Charter) -> Result<(), CharterError> {
        let is_rival = |seat: &RelayId| {
            let [mine, theirs] = [self, other].map(|charter| charter.federation.operator(*seat));
            (&mine.keys, mine.map_version) == (&theirs.keys, theirs.map_version)
                && mine.map() != theirs.map()
                && other.check_map_signature(*seat).is_ok()
        };
        let problem =
            "it has signed two maps as one version, and must sign a later one that has the nodes it wants";
        RelayId::ALL
            .into_iter()
            .find(is_rival)
            .map_or(Ok(()), |seat| Err(CharterError::Seat { seat, problem: problem.into() }))
    }

    /// This charter with everything that `other` proves to be newer, or `None` if there is nothing.
    pub fn merge(&self, other: &Charter) -> Result<Option<Charter>, CharterError> {
        other.check_shape()?;
        let mut merged = self.clone();
        for endorsed in other.amendments.iter().skip(self.amendments.len()) {
            merged.amend(endorsed.clone())?;
        }
        for seat in RelayId::ALL {
            let (mine, theirs) = (self.federation.operator(seat), other.federation.operator(seat));
            let proven_keys = &merged.federation.operator(seat).keys;
            if !proven_keys.starts_with(&theirs.keys) {
                return Err(CharterError::Unrelated);
            }
            if (theirs.keys.len(), theirs.map_version) > (mine.keys.len(), mine.map_version) {
                if theirs.keys != *proven_keys {
                    return Err(CharterError::History);
                }
                other.check_map_signature(seat)?;
                merged.federation.relays[seat.index()] = theirs.clone();
                merged.map_signatures[seat.index()] = other.map_signatures[seat.index()];
            }
        }
        merged.check_shape()?;
        other.activations.iter().try_for_each(|endorsed| merged.activate(endorsed))?;
        other.federation.token_keys.iter().try_for_each(|endorsed| merged.change_token_keys(endorsed))?;
        Ok((merged != *self).then_some(merged))
    }

    /// With the keys of an earlier generation, since whoever carries what those signed may have missed later ones.
    pub(crate) fn federation_at(&self, keys_hash: Hash) -> Result<Federation, CharterError> {
        let (mut then, mut later) = (self.federation.clone(), self.amendments.iter().rev());
        while then.keys_hash() != keys_hash {
            let seat = later.next().ok_or(CharterError::Unrelated)?.amendment.seat;
            then.relays[seat.index()].keys.pop();
            then.generation -= 1;
        }
        Ok(then)
    }

    /// Gives the seat its new key. The charter is whole again once that key has signed the seat's map.
    pub fn amend(&mut self, endorsed: Endorsed) -> Result<(), CharterError> {
        self.federation.amend(&endorsed)?;
        self.amendments.push(endorsed);
        Ok(())
    }

    pub fn signed_map(&self, seat: RelayId) -> SignedMap {
        SignedMap {
            seat,
            operator: self.federation.operator(seat).clone(),
            signature: self.map_signatures[seat.index()],
        }
    }

    /// Unchecked, and so only fit for [`Charter::merge`].
    pub fn with_map(&self, SignedMap { seat, operator, signature }: SignedMap) -> Charter {
        let mut charter = self.clone();
        (charter.federation.relays[seat.index()], charter.map_signatures[seat.index()]) =
            (operator, signature);
        charter
    }

    pub fn sign_map(&mut self, seat: RelayId, key: &SecretKey) {
        self.map_signatures[seat.index()] = key.sign(&self.federation.operator(seat).map());
    }
}

impl Endorsed {
    /// The seats whose current keys signed.
    pub fn endorsers(&self, federation: &Federation) -> RelaySet {
        federation.endorsers(&self.amendment, &self.endorsements)
    }
}

impl Edition {
    /// Whether the holder of `self` has something to tell the holder of `other`.
    pub fn has_news_for(&self, other: &Edition) -> bool {
        let has_newer_map =
            self.map_versions.iter().zip(other.map_versions).any(|(mine, theirs)| *mine > theirs);
        self.generation > other.generation
            || has_newer_map
            || self.token_keys > other.token_keys
            || !other.features.contains(self.features)
    }

    pub fn differs_only_in_maps(&self, other: &Edition) -> bool {
        *other == Edition { map_versions: other.map_versions, ..*self }
    }

    /// Whether the holder of `other` certainly lacks something. A new operator's maps are numbered afresh.
    pub fn is_ahead_of(&self, other: &Edition) -> bool {
        self.generation >= other.generation && self.has_news_for(other)
    }
}

impl Federation {
    /// Gives the seat its new key, and leaves its map as it is.
    pub fn amend(&mut self, endorsed: &Endorsed) -> Result<(), CharterError> {
        let Amendment { follows, seat, key } = endorsed.amendment;
        if follows != self.keys_hash() {
            return Err(CharterError::Unrelated);
        }
        let endorsers = endorsed.endorsers(self).len();
        if endorsers < MAJORITY {
            return Err(CharterError::TooFewEndorsements(endorsers));
        }
        self.relays[seat.index()].keys.push(key);
        self.generation += 1;
        Ok(())
    }

    /// The seats whose current keys signed.
    pub(crate) fn endorsers(
        &self,
        statement: &impl Signable,
        endorsements: &[(RelayId, Signature)],
    ) -> RelaySet {
        let is_valid = |(seat, signature): &&(RelayId, Signature)| {
            self.operator(*seat).current_key().verifies(statement, signature)
        };
        endorsements.iter().take(RELAYS).filter(is_valid).map(|(seat, _)| *seat).collect()
    }

    pub fn edition(&self) -> Edition {
        Edition {
            generation: self.generation,
            map_versions: self.relays.each_ref().map(|operator| operator.map_version),
            features: self.features,
            token_keys: self.token_keys_rank(),
        }
    }

    /// Names the federation through all its generations.
    pub fn founding_hash(&self) -> Hash {
        let keys = self.relays.each_ref().map(|operator| operator.keys[0]);
        Hash::of("tessellate founding keys", &(self.admission_key, keys))
    }

    /// Names the federation and its generation. Maps play no part in it.
    pub fn keys_hash(&self) -> Hash {
        let keys = self.relays.each_ref().map(|operator| &operator.keys);
        Hash::of("tessellate federation keys", &(self.admission_key, keys))
    }
}

impl Operator {
    pub fn map(&self) -> ShardMap<'_> {
        ShardMap {
            name: &self.name,
            version: self.map_version,
            nodes: &self.nodes,
            tenures: &self.tenures,
            lasting_name: self.lasting_name.as_ref(),
            plan: (0, &self.plan),
        }
    }

    pub fn check_shape(&self) -> Result<(), String> {
        let is_plain = |c: char| c.is_ascii_alphanumeric() || c == '-' || c == '_';
        if !(1..=64).contains(&self.name.len()) || !self.name.chars().all(is_plain) {
            return Err("a name is 1 to 64 ASCII letters, digits, dashes and underscores".into());
        }
        if self.keys.is_empty() {
            return Err("it has no key".into());
        }
        if self.nodes.len() > MAX_NODES {
            return Err(format!("it has more than {MAX_NODES} nodes"));
        }
        let mut urls = self.nodes.iter().filter_map(|node| node.browser_url.as_ref());
        if let Some(url) = urls.find(|url| !is_websocket_url(url)) {
            return Err(format!("the URL {url:?} is not a wss:// or ws:// one"));
        }
        let mut numbers: Vec<u16> = self.nodes.iter().map(|node| node.number).collect();
        numbers.sort_unstable();
        if let Some(pair) = numbers.windows(2).find(|pair| pair[0] == pair[1]) {
            return Err(format!("two nodes have the number {}", pair[0]));
        }
        self.lasting_name.iter().try_for_each(LastingName::check_shape)?;
        if numbers.contains(&LastingName::NUMBER) {
            return Err(format!("a node's number is below {}", LastingName::NUMBER));
        }
        let mut addresses = self.nodes.iter().flat_map(|n| n.device_address.iter().chain([&n.trunk_address]));
        if let Some(address) = addresses.find(|address| !is_host_and_port(address)) {
            return Err(format!("the address {address:?} is not host:port"));
        }
        self.check_shards().and_then(|()| self.check_tenures()).and_then(|()| self.check_plan())
    }

    fn check_shards(&self) -> Result<(), String> {
        let mut ranges: Vec<_> = self.nodes.iter().flat_map(|node| node.shards.ranges()).collect();
        ranges.sort_by_key(|range| range.start);
        let mut next = 0;
        for range in ranges {
            if range.start < next {
                return Err(format!("shard {} has two owners", range.start));
            } else if range.start > next {
                break;
            }
            next = range.end;
        }
        (next == SHARDS).then_some(()).ok_or_else(|| format!("shard {next} has no owner"))
    }
}

pub(crate) fn is_host_and_port(address: &str) -> bool {
    is_printable(address)
        && address
            .rsplit_once(':')
            .is_some_and(|(host, port)| !host.is_empty() && port.parse::<u16>().is_ok())
}

pub(crate) fn is_websocket_url(url: &str) -> bool {
    is_printable(url) && (url.starts_with("wss://") || url.starts_with("ws://"))
}

fn is_printable(address: &str) -> bool {
    address.len() <= MAX_ADDRESS_BYTES && address.bytes().all(|byte| byte.is_ascii_graphic())
}
