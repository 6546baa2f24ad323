//! Which of a user's revocations stand, and so which credentials are trusted.
//!
//! Records have no order. Where order matters, a majority of relays supplies it by endorsing a revocation
//! while they hold nothing against it, which *confirms* it.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use tessellate_wire::Hash;
use tessellate_wire::identity::{Credential, LinkKind};

use crate::Revocation;
use crate::revocation::{Revoked, chain, recovery_name};

#[derive(Debug, Clone, Default)]
pub(crate) struct Trust {
    held: BTreeMap<Hash, Held>,
    /// From the confirmed handovers alone.
    handed_over: Revoked,
    standing: BTreeSet<Hash>,
    pub revoked: Revoked,
    /// The record of a confirmed revocation that has ended the user.
    pub ending: Option<Bytes>,
}

#[derive(Debug, Clone)]
pub(crate) struct Held {
    pub revocation: Revocation,
    pub is_confirmed: bool,
    pub record: Bytes,
}

impl Trust {
    /// Whether `insert` would change anything. Of two records for one revocation, every holder keeps the same.
    pub fn is_news(&self, new: &Held) -> bool {
        let rank = |held: &Held| (held.is_confirmed, held.record.clone());
        self.held.get(&new.revocation.hash()).is_none_or(|held| rank(held) < rank(new))
    }

    /// Call [`Self::settle`] after the last.
    pub fn insert(&mut self, held: Held) {
        self.held.insert(held.revocation.hash(), held);
    }

    pub fn retain(&mut self, is_kept: impl Fn(&Held) -> bool) {
        self.held.retain(|_, held| is_kept(held));
        self.settle();
    }

    /// A confirmed revocation voids the unconfirmed ones of those whom it disowns. One by the recovery key voids
    /// all that they signed. Otherwise two devices that revoke each other both fall.
    pub fn settle(&mut self) {
        let superseded = self.superseded();
        let hands_over = |held: &Held| {
            held.is_confirmed && held.revocation.is_handover() && !superseded.contains(&&held.revocation)
        };
        let handed_over = self.fold(hands_over);
        let counts = |held: &Held| {
            let signer = &held.revocation.signer;
            held.is_confirmed || is_admitted(&handed_over, signer) && handed_over.trusts(&chain(signer))
        };
        let is_plain = |held: &Held| !held.revocation.is_handover() && counts(held);
        let by_user = self.fold(|held| is_plain(held) && held.revocation.is_by_user());
        let is_left = |held: &Held| is_plain(held) && by_user.trusts(&chain(&held.revocation.signer));
        let confirmed = self.fold(|held| held.is_confirmed && is_left(held));
        let stands = |held: &Held| match held.is_confirmed {
            true => hands_over(held) || is_left(held),
            false => is_left(held) && confirmed.trusts(&chain(&held.revocation.signer)),
        };
        self.standing = self.held.iter().filter(|(_, held)| stands(held)).map(|(hash, _)| *hash).collect();
        self.revoked = self.standing().map(|held| &held.revocation).collect();
        self.handed_over = handed_over;
        let ending = self.all().find(|held| held.is_confirmed && held.revocation.ends_account());
        self.ending = ending.map(|held| held.record.clone());
    }

    /// Under earlier releases, a handover's endorsements could be published after another has taken its place. Together they would spare neither
    /// new key. The later one was endorsed by a majority that held no confirmation of the earlier, so it counts.
    fn superseded(&self) -> Vec<&Revocation> {
        let confirmed = self.all().filter(|held| held.is_confirmed).map(|held| &held.revocation);
        let of_keys: Vec<_> = confirmed.filter(|known| known.replaces_recovery_key()).collect();
        of_keys
            .iter()
            .copied()
            .filter(|earlier| of_keys.iter().any(|later| later.supersedes(earlier)))
            .collect()
    }

    pub fn all(&self) -> impl Iterator<Item = &Held> {
        self.held.values()
    }

    pub fn get(&self, revocation: &Hash) -> Option<&Held> {
        self.held.get(revocation)
    }

    pub fn standing(&self) -> impl Iterator<Item = &Held> {
        self.standing.iter().map(|hash| &self.held[hash])
    }

    pub fn trusts(&self, credential: &Credential) -> bool {
        self.ending.is_none() && self.is_admitted(credential) && self.revoked.trusts(&chain(credential))
    }

    pub fn is_admitted(&self, credential: &Credential) -> bool {
        is_admitted(&self.handed_over, credential)
    }

    /// Leaves out the revocations whose signer is revoked too, which a group may have refused.
    pub fn undisputed(&self) -> Revoked {
        let standing = self.standing().map(|held| &held.revocation);
        standing.filter(|known| known.is_handover() || self.trusts(&known.signer)).collect()
    }

    fn fold(&self, is_wanted: impl Fn(&Held) -> bool) -> Revoked {
        self.all().filter(|held| is_wanted(held)).map(|held| &held.revocation).collect()
    }
}

/// Whether each link code and replaced recovery key in the credential was handed over to the key after it.
fn is_admitted(handed_over: &Revoked, credential: &Credential) -> bool {
    let mut giver = (recovery_name(credential.user.key()), LinkKind::RecoveryKey);
    chain(credential).into_iter().skip(1).zip(credential.kinds()).all(|(name, kind)| {
        let (from, from_kind) = std::mem::replace(&mut giver, (name, kind));
        let needs_handover = from_kind == LinkKind::Code || kind == LinkKind::RecoveryKey;
        !needs_handover || handed_over.spares(from, name)
    })
}
