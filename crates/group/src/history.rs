//! How the holder of one content key reaches all earlier ones.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tessellate_wire::Hash;

use crate::{ContentKey, KeyLink};

pub const MAX_SHARED_LINKS: usize = 64;

/// The public part: each epoch's key hash, and every link, sound or not.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct History {
    pub hashes: Vec<Hash>,
    pub links: Vec<KeyLink>,
}

/// Stands for a [`History`] in the roster, so that a relay's state does not grow with every epoch.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryDigest {
    hashes: Hash,
    links: Hash,
}

/// The keys that one member has reached.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Keys {
    history: History,
    by_epoch: Vec<Option<ContentKey>>,
    /// Epochs that no link known to be sound leads to.
    unlinked: BTreeSet<u64>,
}

impl History {
    pub fn append(&mut self, later: History) {
        self.hashes.extend(later.hashes);
        self.links.extend(later.links);
    }

    /// Whether the first epochs had the keys that `digest` stands for. Two branches of a fork share no key.
    pub fn begins_with(&self, epochs: u64, digest: HistoryDigest) -> bool {
        let first = self.hashes.get(..epochs as usize);
        first.is_some_and(|first| HistoryDigest::EMPTY.extended(first, &[]).hashes == digest.hashes)
    }

    pub fn push(&mut self, key_hash: Hash, links: &[KeyLink]) {
        self.hashes.push(key_hash);
        self.links.extend(links);
    }
}

impl Default for HistoryDigest {
    fn default() -> HistoryDigest {
        HistoryDigest::EMPTY
    }
}

impl HistoryDigest {
    pub const EMPTY: HistoryDigest = HistoryDigest { hashes: Hash::ZERO, links: Hash::ZERO };

    pub fn extended(self, hashes: &[Hash], links: &[KeyLink]) -> HistoryDigest {
        HistoryDigest {
            hashes: hashes.iter().fold(self.hashes, |digest, hash| Hash::of_parts(&[&digest.0, &hash.0])),
            links: links
                .iter()
                .fold(self.links, |digest, link| Hash::of("tessellate links", &(digest, link))),
        }
    }
}

impl Keys {
    /// `newest` is the key of the history's last epoch.
    pub fn new(history: History, newest: Option<ContentKey>) -> Keys {
        let mut by_epoch = vec![None; history.hashes.len().saturating_sub(1)];
        by_epoch.push(newest);
        let mut keys = Keys { unlinked: (0..by_epoch.len() as u64).collect(), history, by_epoch };
        keys.follow_links(0);
        keys
    }

    pub fn push(&mut self, key_hash: Hash, links: &[KeyLink], key: Option<ContentKey>) {
        let first_new_link = self.history.links.len();
        self.history.push(key_hash, links);
        self.unlinked.insert(self.by_epoch.len() as u64);
        self.by_epoch.push(key);
        self.follow_links(first_new_link);
    }

    /// The held keys that no link leads to. Links lead from these to all the others.
    pub fn unlinked(&self) -> Vec<(u64, ContentKey)> {
        self.unlinked.iter().filter_map(|epoch| Some((*epoch, self.get(*epoch)?))).collect()
    }

    /// Adds those that are keys of this history, and says whether any was new. The newest is left to MLS, since
    /// holding it means being able to follow the next commit.
    pub fn learn(&mut self, keys: &[(u64, ContentKey)]) -> bool {
        let (newest, mut is_news) = (self.by_epoch.len() as u64 - 1, false);
        for (epoch, key) in keys {
            if *epoch < newest && self.history.hashes[*epoch as usize] == key.hash() {
                is_news |= self.by_epoch[*epoch as usize].replace(*key).is_none();
            }
        }
        if is_news {
            self.follow_links(0);
        }
        is_news
    }

    /// Whether a key is missing between the epoch `first` and the newest.
    pub fn lacks_any_from(&self, first: u64) -> bool {
        let newest = self.by_epoch.len() as u64 - 1;
        self.unlinked.range(first..).any(|epoch| *epoch < newest && self.get(*epoch).is_none())
    }

    /// Whether links lead from the newest key to every other.
    pub fn is_unbroken(&self) -> bool {
        self.unlinked.len() <= 1
    }

    pub fn get(&self, epoch: u64) -> Option<ContentKey> {
        *self.by_epoch.get(usize::try_from(epoch).ok()?)?
    }

    pub fn history(&self) -> &History {
        &self.history
    }

    /// The link from the next epoch's key to the newest one held.
    pub fn link_from(&self, next: &ContentKey) -> Option<KeyLink> {
        let epochs = self.by_epoch.len() as u64;
        (0..epochs).rev().find_map(|epoch| Some(KeyLink::new((epochs, next), (epoch, &self.get(epoch)?))))
    }

    /// Links from the newest key that is held here to those that are unreachable for others.
    pub fn missing_links(&self) -> Vec<KeyLink> {
        let held = self.unlinked();
        let Some(((from, newest), older)) = held.split_last() else { return Vec::new() };
        let links = older.iter().map(|(to, key)| KeyLink::new((*from, newest), (*to, key)));
        links.take(MAX_SHARED_LINKS).collect()
    }

    /// Follows links from outside the history, and keeps only those that may be of use later. Says whether any gave a key.
    pub fn open_links(&mut self, links: &mut Vec<KeyLink>) -> bool {
        let mut has_learnt = false;
        while let Some(place) = links.iter().position(|link| self.get(link.from).is_some()) {
            let link = links.remove(place);
            let opened = self.get(link.from).map(|newer| (link.to, link.open(&newer)));
            has_learnt |= self.learn(opened.as_slice());
        }
        links.retain(|link| self.get(link.to).is_none());
        has_learnt
    }

    /// Tries the links from `first` on, and all of them again whenever that turns up a key.
    fn follow_links(&mut self, mut first: usize) {
        loop {
            let mut has_found_key = false;
            for link in self.history.links[first..].iter().rev() {
                if link.to >= link.from || !self.unlinked.contains(&link.to) {
                    continue;
                }
                let opened = self.get(link.from).map(|newer| link.open(&newer));
                let to = link.to as usize;
                if let Some(key) = opened.filter(|key| self.history.hashes.get(to) == Some(&key.hash())) {
                    self.unlinked.remove(&link.to);
                    has_found_key |= self.by_epoch[to].replace(key).is_none();
                }
            }
            if !has_found_key {
                return;
            }
            first = 0;
        }
    }
}
