//! The five operators, their keys and their nodes.

use serde::{Deserialize, Serialize};

use crate::admission::EndorsedTokenKeys;
use crate::ids::{RELAYS, SHARDS};
use crate::nodes::Nodes;
use crate::plan::Plan;
use crate::tenure::Tenure;
use crate::{
    Features, LastingName, NodeId, PublicKey, RelayId, SecretKey, Shard, Shards, Signable, Signature,
};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Federation {
    /// Rises whenever a seat's key changes.
    pub generation: u32,
    /// The app maker's first key. It names the federation, and signs tokens until there are `token_keys`.
    pub admission_key: PublicKey,
    pub token_keys: Option<EndorsedTokenKeys>,
    pub relays: [Operator; RELAYS],
    /// Those that it began with, or has [turned on](crate::activation) since. Every node has them.
    pub features: Features,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Operator {
    pub name: String,
    /// Every key that this seat has had, oldest first. Old ones keep old certificates valid.
    pub keys: Vec<PublicKey>,
    /// Rises whenever the operator changes `nodes`.
    pub map_version: u64,
    /// Each shard belongs to one of them.
    pub nodes: Nodes,
    /// Read them with [`Operator::tenures_of`], since a first map and those of earlier releases list none.
    pub tenures: Vec<Tenure>,
    pub lasting_name: Option<LastingName>,
    pub plan: Plan,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeInfo {
    pub number: u16,
    /// `host:port` of the TLS WebSocket listener. `None` for a node that only owns shards.
    pub device_address: Option<String>,
    /// The WebSocket URL for browsers, which cannot pin the operator's key.
    pub browser_url: Option<String>,
    /// `host:port` of the QUIC listener for other nodes.
    pub trunk_address: String,
    /// Empty for a node that is only a gateway.
    pub shards: Shards,
    /// The map version in which the node last gained shards.
    pub gained_at: u64,
}

/// How many keys each relay has had.
pub type KeyCounts = [u32; RELAYS];

impl Federation {
    pub fn key_counts(&self) -> KeyCounts {
        self.relays.each_ref().map(|operator| operator.keys.len() as u32)
    }

    pub fn operator(&self, relay: RelayId) -> &Operator {
        &self.relays[relay.index()]
    }

    pub fn node(&self, id: NodeId) -> Option<&NodeInfo> {
        self.operator(id.relay).nodes.numbered(id.number)
    }

    /// None for a node that is in no map.
    pub fn shards_of(&self, id: NodeId) -> Shards {
        self.node(id).map(|node| node.shards.clone()).unwrap_or_default()
    }

    pub fn nodes(&self) -> impl Iterator<Item = (NodeId, &NodeInfo)> {
        RelayId::ALL.into_iter().flat_map(move |relay| {
            self.operator(relay).nodes.iter().map(move |node| (NodeId { relay, number: node.number }, node))
        })
    }

    pub fn owner(&self, relay: RelayId, shard: Shard) -> NodeId {
        NodeId { relay, number: self.operator(relay).nodes.owner(shard) }
    }

    /// Whether an operator signs with this key now.
    pub fn is_relay_key(&self, key: PublicKey) -> bool {
        self.relays.iter().any(|operator| operator.current_key() == key)
    }

    /// The shards of the `index`th of `count` equal owners.
    pub fn even_shards(index: usize, count: usize) -> Shards {
        let bound = |index: usize| (usize::from(SHARDS) * index / count) as u16;
        (bound(index)..bound(index + 1)).into()
    }
}

impl Operator {
    pub fn current_key(&self) -> PublicKey {
        *self.keys.last().expect("a seat has a key")
    }
}

/// A statement with a relay's signature.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelaySigned<T> {
    pub statement: T,
    pub relay: RelayId,
    /// Which of the seat's keys signed.
    pub key: u16,
    pub signature: Signature,
}

impl<T> RelaySigned<T> {
    pub fn has_current_key(&self, federation: &Federation) -> bool {
        usize::from(self.key) + 1 == federation.operator(self.relay).keys.len()
    }

    /// The same signature beside another form of its statement, such as one that leaves out a shared part.
    pub fn restated<U>(&self, statement: U) -> RelaySigned<U> {
        RelaySigned { statement, relay: self.relay, key: self.key, signature: self.signature }
    }
}

impl<T: Signable> RelaySigned<T> {
    /// For statements that last, such as votes and fences: any key that the seat has had will do.
    #[must_use]
    pub fn is_valid(&self, federation: &Federation) -> bool {
        let key = federation.operator(self.relay).keys.get(usize::from(self.key));
        key.is_some_and(|key| key.verifies(&self.statement, &self.signature))
    }

    /// For statements about now, such as receipts: a retired key does not count.
    #[must_use]
    pub fn is_current(&self, federation: &Federation) -> bool {
        self.has_current_key(federation) && self.is_valid(federation)
    }
}

/// A relay's secret key, with its place in the federation.
#[derive(Debug, Clone)]
pub struct RelaySigner {
    pub relay: RelayId,
    pub key: u16,
    pub secret: SecretKey,
}

impl RelaySigner {
    /// `None` if no seat has this key.
    pub fn find(federation: &Federation, secret: SecretKey) -> Option<RelaySigner> {
        let public = secret.public();
        RelayId::ALL.into_iter().find_map(|relay| {
            let key = federation.operator(relay).keys.iter().position(|key| *key == public)?;
            Some(RelaySigner { relay, key: key as u16, secret: secret.clone() })
        })
    }

    pub fn sign<T: Signable>(&self, statement: T) -> RelaySigned<T> {
        RelaySigned { signature: self.secret.sign(&statement), statement, relay: self.relay, key: self.key }
    }
}
