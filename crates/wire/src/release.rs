//! What the two ends of a link tell each other about their software.

use std::fmt;
use std::ops::BitOr;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

/// A set of features, each of which has a number below 64 for good.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Features(pub(crate) u64);

/// Something that a release can do, and that protocol 6 began without.
pub struct Feature {
    pub number: u8,
    pub name: &'static str,
    pub scope: Scope,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Scope {
    /// Used wherever both ends of a link have it.
    Link,
    /// Changes what relays store or vote on, so it is used only once the federation has turned it on.
    Relays,
    /// The same, and from then on relays turn away devices that lack it.
    Everyone,
}

/// Those of this release. A number is never used again.
pub const FEATURES: &[Feature] = &[SAFEGUARDS, BRIDGING, TEAMS, BRIEF, SPARED_PEERS, AMENDMENTS];

const SAFEGUARDS: Feature = Feature { number: 0, name: "safeguards", scope: Scope::Everyone };
const BRIDGING: Feature = Feature { number: 1, name: "bridging", scope: Scope::Link };
const TEAMS: Feature = Feature { number: 2, name: "teams", scope: Scope::Everyone };
const BRIEF: Feature = Feature { number: 3, name: "brief", scope: Scope::Link };
const SPARED_PEERS: Feature = Feature { number: 4, name: "spared-peers", scope: Scope::Link };
const AMENDMENTS: Feature = Feature { number: 5, name: "amendments", scope: Scope::Relays };

impl Features {
    pub const NONE: Features = Features(0);
    /// The fixes of release 0.7 that change what relays store or vote on.
    pub const SAFEGUARDS: Features = Features::one(SAFEGUARDS.number);
    /// Relays keep embargoes, so that an add need not wait for snapshots.
    pub const TEAMS: Features = Features::one(TEAMS.number);
    /// The fixes of release 0.9 that change what relays store or vote on, such as version 7 of the group rules.
    pub const AMENDMENTS: Features = Features::one(AMENDMENTS.number);

    /// A gateway [bridges](crate::bridge) the stalls of its standbys' nodes.
    pub const BRIDGING: Features = Features::one(BRIDGING.number);
    /// An origin takes [`Covered`](crate::peer::PledgeMessage::Covered) for an answer to a batch that it has not hurried.
    pub const SPARED_PEERS: Features = Features::one(SPARED_PEERS.number);

    /// A node knows [`PeerMessage::Abridged`](crate::peer::PeerMessage::Abridged), and a device
    /// [`Short::Saved`](crate::shorthand::Short::Saved).
    pub const BRIEF: Features = Features::one(BRIEF.number);

    /// A number that no feature can have gives the empty set.
    pub const fn one(number: u8) -> Features {
        Features(if number < 64 { 1 << number } else { 0 })
    }

    /// Those of this release that a federation must turn on. A new one starts with them on.
    pub fn of_federation() -> Features {
        Features::of(&[Scope::Relays, Scope::Everyone])
    }

    /// A node starts only once these are on, which keeps out the nodes and devices of releases before
    /// [`Release::OLDEST_PEER`].
    pub fn required() -> Features {
        Features::of(&[Scope::Everyone])
    }

    /// This release's features of these scopes.
    pub fn of(scopes: &[Scope]) -> Features {
        let features = FEATURES.iter().filter(|feature| scopes.contains(&feature.scope));
        features.map(|feature| feature.number).collect()
    }

    pub fn contains(self, other: Features) -> bool {
        other.without(self).is_empty()
    }

    pub fn is_empty(&self) -> bool {
        *self == Features::NONE
    }

    #[must_use]
    pub fn without(self, other: Features) -> Features {
        Features(self.0 & !other.0)
    }

    #[must_use]
    pub fn shared_with(self, other: Features) -> Features {
        Features(self.0 & other.0)
    }

    pub fn numbers(self) -> impl Iterator<Item = u8> {
        (0..64).filter(move |number| self.contains(Features::one(*number)))
    }
}

impl BitOr for Features {
    type Output = Features;

    fn bitor(self, other: Features) -> Features {
        Features(self.0 | other.0)
    }
}

impl FromIterator<u8> for Features {
    fn from_iter<I: IntoIterator<Item = u8>>(numbers: I) -> Features {
        numbers.into_iter().map(Features::one).fold(Features::NONE, BitOr::bitor)
    }
}

/// A list of numbers in text, and one number's bits on the wire.
impl Serialize for Features {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            serializer.collect_seq(self.numbers())
        } else {
            self.0.serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for Features {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Features, D::Error> {
        if !deserializer.is_human_readable() {
            return u64::deserialize(deserializer).map(Features);
        }
        let numbers = Vec::<u8>::deserialize(deserializer)?;
        let are_possible = numbers.iter().all(|number| !Features::one(*number).is_empty());
        are_possible
            .then(|| numbers.into_iter().collect())
            .ok_or_else(|| de::Error::custom("a feature's number is below 64"))
    }
}

/// By name, or by number if they are of a later release.
impl fmt::Display for Features {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let name = |number| match FEATURES.iter().find(|feature| feature.number == number) {
            Some(feature) => feature.name.to_owned(),
            None => format!("#{number}"),
        };
        let names: Vec<String> = self.numbers().map(name).collect();
        formatter.pad(&if names.is_empty() { "none".into() } else { names.join(", ") })
    }
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Release {
    /// Only for people to read. Programs go by the features.
    pub version: [u16; 3],
    pub features: Features,
}

impl Release {
    /// The oldest that this one runs beside. What any earlier one has stored still opens.
    pub const OLDEST_PEER: &str = "0.8";

    /// The one that this program is of.
    pub fn own() -> Release {
        let version = [
            env!("CARGO_PKG_VERSION_MAJOR"),
            env!("CARGO_PKG_VERSION_MINOR"),
            env!("CARGO_PKG_VERSION_PATCH"),
        ];
        Release {
            version: version.map(|part| part.parse().expect("Cargo's version has small numbers")),
            features: FEATURES.iter().map(|feature| feature.number).collect(),
        }
    }
}

impl fmt::Display for Release {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let ([major, minor, patch], features) = (self.version, self.features);
        let with = if features.is_empty() { String::new() } else { format!(" with {features}") };
        formatter.pad(&format!("{major}.{minor}.{patch}{with}"))
    }
}
