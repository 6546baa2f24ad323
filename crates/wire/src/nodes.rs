//! The nodes of one operator's map.

use std::ops::{Deref, DerefMut};
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};

use crate::Shard;
use crate::federation::NodeInfo;
use crate::ids::SHARDS;

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Nodes {
    list: Vec<NodeInfo>,
    /// Each shard's owner. It is filled at the first lookup, and dropped whenever the list may change.
    #[serde(skip)]
    owners: OnceLock<Arc<[u16; SHARDS as usize]>>,
}

impl Nodes {
    /// The owner's number, in a map whose shape has been checked.
    pub fn owner(&self, shard: Shard) -> u16 {
        let owners = self.owners.get_or_init(|| {
            let mut owners = [0; SHARDS as usize];
            for node in &self.list {
                node.shards.iter().for_each(|shard| owners[usize::from(shard)] = node.number);
            }
            Arc::new(owners)
        });
        owners[usize::from(shard.0)]
    }

    pub fn numbered(&self, number: u16) -> Option<&NodeInfo> {
        // The commands list nodes in order, but nothing makes an operator do so.
        let found = self.list.binary_search_by_key(&number, |node| node.number);
        found
            .ok()
            .map(|index| &self.list[index])
            .or_else(|| self.list.iter().find(|node| node.number == number))
    }
}

impl Deref for Nodes {
    type Target = Vec<NodeInfo>;

    fn deref(&self) -> &Vec<NodeInfo> {
        &self.list
    }
}

impl DerefMut for Nodes {
    fn deref_mut(&mut self) -> &mut Vec<NodeInfo> {
        self.owners.take();
        &mut self.list
    }
}

impl From<Vec<NodeInfo>> for Nodes {
    fn from(list: Vec<NodeInfo>) -> Nodes {
        Nodes { list, owners: OnceLock::new() }
    }
}

impl FromIterator<NodeInfo> for Nodes {
    fn from_iter<I: IntoIterator<Item = NodeInfo>>(nodes: I) -> Nodes {
        Vec::from_iter(nodes).into()
    }
}

impl PartialEq for Nodes {
    fn eq(&self, other: &Nodes) -> bool {
        self.list == other.list
    }
}

impl Eq for Nodes {}

impl std::fmt::Debug for Nodes {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.list.fmt(f)
    }
}
