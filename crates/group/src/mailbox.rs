//! What a user's `Keys` and `Inbox` topics hold.

use std::collections::BTreeMap;

use bytes::Bytes;
use rand::RngExt;
use serde::{Deserialize, Serialize};
use tessellate_wire::identity::Credential;
use tessellate_wire::record::{Kind, Record};
use tessellate_wire::{DeviceId, GroupId, Hash, Rng, Topic, UserId, decode};

use crate::revocation::{Revoked, chain};
use crate::{Action, KeyPackage, PackageKind, Revocation, Role};

/// The body of a record of kind `Mail`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mail {
    /// Keys: all current packages of one device or recovery key. The highest `generation` counts.
    /// Signed by their owner, or for a recovery key by any device.
    Packages { generation: u64, packages: Vec<KeyPackage> },
    /// Keys.
    Revocation(Revocation),
    /// Inbox: the user has been added to this group, or is about to be.
    Invitation(GroupId),
    /// Inbox: the same, from a writer who knew that these devices of the user are revoked.
    InvitationWithout(GroupId, Vec<DeviceId>),
}

/// Which of its user's invitations a device may read.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum InboxAccess {
    Whole,
    /// Those whose writer knew of the revocation of none of these devices, and so may have given it a seat.
    /// When two devices revoke each other, one keeps its seat in each group, with the devices that it linked.
    Before(Vec<DeviceId>),
    None,
}

/// The fold of a user's `Keys` topic. The order of the records does not matter.
#[derive(Debug, Clone)]
pub struct Directory {
    user: UserId,
    lists: BTreeMap<DeviceId, List>,
    /// With their records, by the hash of the revocation.
    revocations: BTreeMap<Hash, (Revocation, Bytes)>,
    revoked: Revoked,
}

#[derive(Debug, Clone)]
struct List {
    generation: u64,
    /// Not empty, and all with one credential.
    packages: Vec<KeyPackage>,
    record: Bytes,
}

impl Mail {
    /// The mail in an encoded record. Its signature is not checked.
    pub fn in_record(record: &[u8]) -> Option<Mail> {
        let Ok(Record::Authored(authored)) = Record::parse(record) else { return None };
        decode(authored.body).ok()
    }

    pub fn invitation(group: GroupId, revoked: Vec<DeviceId>) -> Mail {
        if revoked.is_empty() { Mail::Invitation(group) } else { Mail::InvitationWithout(group, revoked) }
    }

    /// The group that an invitation is to, unless its writer knew that one of `devices` is revoked.
    pub fn invites(&self, devices: &[DeviceId]) -> Option<GroupId> {
        match self {
            Mail::Invitation(group) => Some(*group),
            Mail::InvitationWithout(group, revoked) => {
                Some(*group).filter(|_| !revoked.iter().any(|device| devices.contains(device)))
            }
            Mail::Packages { .. } | Mail::Revocation(_) => None,
        }
    }
}

impl Directory {
    pub fn new(user: UserId) -> Directory {
        Directory { user, lists: BTreeMap::new(), revocations: BTreeMap::new(), revoked: Revoked::default() }
    }

    /// Takes an encoded record. Ignores, and returns false for, one that is forged or superseded.
    pub fn insert(&mut self, record: &[u8]) -> bool {
        let Ok(Record::Authored(authored)) = Record::parse(record) else { return false };
        if authored.header.kind != Kind::Mail || !authored.is_signed_for(&Topic::Keys(self.user)) {
            return false;
        }
        let record = Bytes::copy_from_slice(record);
        match decode(authored.body) {
            Ok(Mail::Packages { generation, packages }) => {
                self.insert_list(authored.header.author, List { generation, packages, record })
            }
            Ok(Mail::Revocation(revocation)) => self.insert_revocation(revocation, record),
            Ok(Mail::Invitation(_) | Mail::InvitationWithout(..)) | Err(_) => false,
        }
    }

    /// The records that still matter, to answer a lookup with.
    pub fn records(&self) -> Vec<Bytes> {
        let lists = self.trusted_lists().map(|(_, list)| &list.record);
        self.standing_revocations().map(|(_, record)| record).chain(lists).cloned().collect()
    }

    /// Those that have published packages and are not revoked. The recovery key is not among them.
    pub fn devices(&self) -> Vec<DeviceId> {
        self.device_lists().map(|(device, _)| device).collect()
    }

    /// Whether no revocation disowns the credential.
    pub fn trusts(&self, credential: &Credential) -> bool {
        credential.user == self.user && self.revoked.trusts(&chain(credential))
    }

    /// A device that has published no packages may read nothing.
    pub fn inbox_access(&self, device: DeviceId) -> InboxAccess {
        let Some(list) = self.lists.get(&device).filter(|list| list.is_of_device()) else {
            return InboxAccess::None;
        };
        let chain = chain(&list.packages[0].credential);
        if self.revoked.trusts(&chain) {
            InboxAccess::Whole
        } else if self.undisputed().trusts(&chain) {
            InboxAccess::Before(self.revoked.disowners(&chain).collect())
        } else {
            InboxAccess::None
        }
    }

    /// Those that revocations name.
    pub fn revoked_devices(&self) -> Vec<DeviceId> {
        self.revoked.devices()
    }

    /// Forgets a revocation that relays have refused, by its record's digest.
    pub fn withdraw(&mut self, digest: Hash) {
        let topic = Topic::Keys(self.user);
        self.revocations.retain(|_, (_, record)| Record::digest(&topic, record) != digest);
        self.revoked = self.standing_revocations().map(|(revocation, _)| revocation).collect();
    }

    pub fn revocations(&self) -> Vec<Revocation> {
        self.standing_revocations().map(|(revocation, _)| revocation.clone()).collect()
    }

    pub fn recovery_package(&self) -> Option<KeyPackage> {
        self.packages_of_kind(PackageKind::Recovery).next()
    }

    /// For [`crate::Member::propose_reset`].
    pub fn last_resort_packages(&self) -> Vec<KeyPackage> {
        self.packages_of_kind(PackageKind::LastResort).collect()
    }

    /// Adds the user with a package for each device, and an admin with its recovery key too.
    pub fn add(&self, role: Role, unix_s: u64, rng: &mut Rng) -> Action {
        let mut packages: Vec<_> =
            self.device_lists().map(|(_, list)| list.pick(unix_s, rng).clone()).collect();
        packages.extend(self.recovery_package().filter(|_| role == Role::Admin));
        Action::Add { user: self.user, role, packages, revocations: self.revocations() }
    }

    fn insert_list(&mut self, author: DeviceId, mut list: List) -> bool {
        let Some(first) = list.packages.first() else { return false };
        let Some(owner) = first.device().filter(|_| first.credential.user == self.user) else { return false };
        let is_genuine = if first.kind == PackageKind::Recovery {
            // The package vouches for itself, and never changes. Its generation could be anyone's.
            list.generation = 0;
            list.packages.len() == 1 && first.verify(0).is_ok()
        } else {
            list.packages.iter().all(|package| package.credential == first.credential)
                && first.credential.verify() == Some(author)
        };
        let rank = |list: &List| (list.generation, list.record.clone());
        let is_news = is_genuine && self.lists.get(&owner).is_none_or(|held| rank(held) < rank(&list));
        if is_news {
            self.lists.insert(owner, list);
        }
        is_news
    }

    fn insert_revocation(&mut self, revocation: Revocation, record: Bytes) -> bool {
        let hash = Hash::of("tessellate revocation", &revocation);
        if revocation.user() != self.user || self.revocations.contains_key(&hash) || !revocation.is_signed() {
            return false;
        }
        self.revocations.insert(hash, (revocation, record));
        self.revoked = self.standing_revocations().map(|(revocation, _)| revocation).collect();
        true
    }

    /// Records have no order, so two devices that revoke each other both fall. The user's key settles it.
    fn standing_revocations(&self) -> impl Iterator<Item = &(Revocation, Bytes)> {
        let all = self.revocations.values().map(|(revocation, _)| revocation);
        let by_user: Revoked = all.filter(|revocation| revocation.is_by_user()).collect();
        self.revocations.values().filter(move |(revocation, _)| by_user.trusts(&chain(&revocation.signer)))
    }

    /// Leaves out the revocations whose signer is revoked too, which a group may have refused.
    fn undisputed(&self) -> Revoked {
        let standing = self.standing_revocations().map(|(revocation, _)| revocation);
        standing.filter(|revocation| self.trusts(&revocation.signer)).collect()
    }

    fn trusted_lists(&self) -> impl Iterator<Item = (DeviceId, &List)> {
        let lists = self.lists.iter().map(|(device, list)| (*device, list));
        lists.filter(|(_, list)| self.trusts(&list.packages[0].credential))
    }

    fn device_lists(&self) -> impl Iterator<Item = (DeviceId, &List)> {
        self.trusted_lists().filter(|(_, list)| list.is_of_device())
    }

    fn packages_of_kind(&self, kind: PackageKind) -> impl Iterator<Item = KeyPackage> {
        let lists = self.trusted_lists();
        lists.filter_map(move |(_, list)| list.packages.iter().find(|package| package.kind == kind).cloned())
    }
}

impl List {
    fn is_of_device(&self) -> bool {
        self.packages[0].kind != PackageKind::Recovery
    }

    /// At random, since relays cannot agree on who took which. If none is usable, the outcome says why.
    fn pick(&self, unix_s: u64, rng: &mut Rng) -> &KeyPackage {
        const MARGIN_S: u64 = 24 * 60 * 60;
        let is_fresh = |package: &&KeyPackage| {
            package.kind == PackageKind::OneTime && unix_s.saturating_add(MARGIN_S) < package.expires_unix_s
        };
        let fresh: Vec<_> = self.packages.iter().filter(is_fresh).collect();
        let last_resort = self.packages.iter().find(|package| package.kind == PackageKind::LastResort);
        if fresh.is_empty() {
            last_resort.unwrap_or(&self.packages[0])
        } else {
            fresh[rng.random_range(..fresh.len())]
        }
    }
}
