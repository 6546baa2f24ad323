//! What a user's `Keys` and `Inbox` topics hold.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use rand::RngExt;
use serde::{Deserialize, Serialize};
use tessellate_wire::epoch::LeafProof;
use tessellate_wire::identity::Credential;
use tessellate_wire::ids::{MAJORITY, RELAYS};
use tessellate_wire::listing::Endorsement;
use tessellate_wire::record::{Kind, Record};
use tessellate_wire::{DeviceId, GroupId, Hash, RelaySet, Rng, Topic, UserId, decode, encode};

use crate::handover::Steps;
use crate::revocation::{Revoked, chain, recovery_name};
use crate::trust::{Held, Trust};
use crate::{Action, HandoverStep, Identity, KeyLink, KeyPackage, PackageKind, Revocation, Role};

/// What an add carries of a user's revocations, so that it fits a record. The user's devices bring the rest.
const MAX_CARRIED_BYTES: usize = 24 << 10;

/// A user whose recovery key has started more devices than this needs quota for the next.
const MAX_RECOVERIES_PAST_QUOTA: usize = 256;

/// The body of a record of kind `Mail`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mail {
    /// Keys: all current packages of one device, link code or recovery key. The highest `generation` counts.
    /// A device signs for its own and its codes', and any device for a recovery key's.
    Packages { generation: u64, packages: Vec<KeyPackage> },
    /// Keys.
    Revocation(Revocation),
    /// Inbox: the user has been added to this group, or is about to be.
    Invitation(GroupId),
    /// Inbox: the same, from a writer who knew that these devices of the user are revoked.
    InvitationWithout(GroupId, Vec<DeviceId>),
    /// Keys: a revocation that a majority of relays have endorsed. Earlier releases also confirmed handovers so.
    Confirmed(Revocation, Vec<Endorsement>),
    /// Inbox, which other users cannot read: what the author is called. The highest `revision` counts.
    Label { credential: Credential, revision: u64, name: String, added_unix_s: Option<u64> },
    /// Inbox: from a former member of the group, which holds keys that a reset has skipped.
    SkippedKeys(GroupId, Vec<KeyLink>),
    /// Keys: a step that relays have passed. The decision confirms its handover.
    Passed(HandoverStep, Vec<Endorsement>),
}

/// Which of its user's invitations a device may read.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum InboxAccess {
    Whole,
    /// Those whose writer knew of the revocation of none of these devices, and so may have given it a seat.
    /// When two devices revoke each other, one keeps its seat in each group until relays bring its revocation there.
    Before(Vec<DeviceId>),
    None,
}

/// The fold of a user's `Keys` topic. The order of the records does not matter.
#[derive(Debug, Clone)]
pub struct Directory {
    user: UserId,
    lists: BTreeMap<DeviceId, List>,
    pub(crate) trust: Trust,
    steps: Steps,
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

    /// A revocation, or the packages of a device that a recovery key has started, which finds no group without them.
    pub fn may_help_to_revoke(&self) -> bool {
        match self {
            Mail::Packages { packages, .. } => packages.first().is_some_and(KeyPackage::is_of_recovery_key),
            other => other.revocation().is_some(),
        }
    }

    /// The one that it holds, at whatever stage.
    pub fn revocation(&self) -> Option<&Revocation> {
        match self {
            Mail::Revocation(revocation) | Mail::Confirmed(revocation, _) => Some(revocation),
            Mail::Passed(step, _) => Some(&step.handover),
            _ => None,
        }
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
            _ => None,
        }
    }
}

impl Directory {
    pub fn new(user: UserId) -> Directory {
        Directory { user, lists: BTreeMap::new(), trust: Trust::default(), steps: Steps::default() }
    }

    /// Takes encoded records, and says whether any was news. It ignores those that are forged or superseded,
    /// the latter at little cost if they come last. `is_genuine` checks a relay's signature.
    pub fn insert<R: AsRef<[u8]>>(
        &mut self,
        records: impl IntoIterator<Item = R>,
        is_genuine: impl Fn(&Endorsement) -> bool,
    ) -> bool {
        let news = records.into_iter().filter(|record| self.insert_one(record.as_ref(), &is_genuine)).count();
        if news > 0 {
            self.trust.settle();
        }
        news > 0
    }

    /// Takes a record that [may help to revoke](Mail::may_help_to_revoke), and says whether it does: it changes who
    /// is trusted or whom a recovery key disowns, or locks or confirms a revocation. Only so many records can.
    pub fn insert_to_revoke(&mut self, record: &[u8], is_genuine: impl Fn(&Endorsement) -> bool) -> bool {
        let summary = |directory: &Directory| {
            let trusted: Vec<_> = directory.trusted_lists().map(|(holder, _)| holder).collect();
            let by_user: Revoked =
                directory.in_force().map(|(known, _)| known).filter(|known| known.is_by_user()).collect();
            let disowned =
                directory.holders().filter(|held| !by_user.trusts(&chain(&held.credential))).count();
            let confirmed = directory.trust.all().filter(|held| held.is_confirmed).count();
            let is_ending = directory.in_force().any(|(known, _)| known.ends_account());
            (trusted, disowned, confirmed, directory.steps.records().count(), is_ending)
        };
        let (before, lists) = (summary(self), self.lists.len());
        self.insert([record], is_genuine);
        let recovered = self.lists.values().filter(|list| list.packages[0].is_of_recovery_key()).count();
        summary(self) != before && (self.lists.len() == lists || recovered <= MAX_RECOVERIES_PAST_QUOTA)
    }

    /// The records that still matter, to answer a lookup with.
    pub fn records(&self) -> Vec<Bytes> {
        let lists = self.trusted_lists().map(|(_, list)| &list.record);
        self.trust.standing().map(|held| &held.record).chain(lists).cloned().collect()
    }

    /// Also those of revoked devices and of revocations that do not stand, for the user's own devices to keep.
    pub fn all_records(&self) -> Vec<Bytes> {
        let lists = self.lists.values().map(|list| &list.record);
        self.steps.records().chain(self.trust.all().map(|held| &held.record)).chain(lists).cloned().collect()
    }

    /// What counts here and not in `other`, and the device `own` can publish again. A link code is not among that,
    /// since its maker may not know that it was used.
    pub fn mail_lacking_in(&self, other: &Directory, own: DeviceId) -> Vec<Mail> {
        let revocations = self.trust.standing().filter(|held| {
            let theirs = other.revocation(&held.revocation.hash());
            theirs.is_none_or(|(_, is_confirmed)| held.is_confirmed && !is_confirmed)
        });
        let lists = self.trusted_lists().filter(|(holder, list)| {
            (*holder == own || list.packages[0].kind == PackageKind::Recovery)
                && other.lists.get(holder).is_none_or(|theirs| theirs.generation < list.generation)
        });
        let records = revocations.map(|held| &held.record).chain(lists.map(|(_, list)| &list.record));
        // Lookups leave these out, and relays endorse no step without all that led to it.
        let pressing: Vec<_> = self.pressing_steps().map(|step| step.handover.device).collect();
        let attempts = pressing.iter().flat_map(|key| self.handovers_of(*key)).map(|held| &held.record);
        let steps = pressing.iter().flat_map(|key| self.steps.records_of(*key));
        records.chain(attempts).chain(steps).filter_map(|record| Mail::in_record(record)).collect()
    }

    /// A package of each device and link code that has ever been the user's, revoked or not.
    pub fn holders(&self) -> impl Iterator<Item = &KeyPackage> {
        let packages = self.lists.values().map(|list| &list.packages[0]);
        packages
            .filter(|package| package.kind != PackageKind::Recovery && self.is_admitted(&package.credential))
    }

    /// The devices that have asked to use a link code, whether or not that has been confirmed.
    pub fn code_users(&self) -> impl Iterator<Item = DeviceId> {
        let handovers = self.trust.all().map(|held| &held.revocation).filter(|known| known.is_of_code());
        handovers.filter_map(|handover| handover.signer.claimed_device())
    }

    /// Those that have published packages and are not revoked. The recovery key is not among them.
    pub fn devices(&self) -> Vec<DeviceId> {
        self.device_lists().map(|(device, _)| device).collect()
    }

    /// Whether the credential is admitted and not disowned.
    pub fn trusts(&self, credential: &Credential) -> bool {
        credential.user == self.user && self.trust.trusts(credential)
    }

    /// Whether the handovers that the credential rests on are confirmed.
    pub fn is_admitted(&self, credential: &Credential) -> bool {
        self.trust.is_admitted(credential)
    }

    /// The standing revocations that disown the credential.
    pub fn disowners(&self, credential: &Credential) -> impl Iterator<Item = &Revocation> {
        self.trust.standing().map(|held| &held.revocation).filter(|known| known.disowns(credential))
    }

    pub fn is_disowned(&self, credential: &Credential) -> bool {
        self.ending().is_some() || !self.trust.revoked.trusts(&chain(credential))
    }

    /// The record that proves, all by itself, that the user has ended its account.
    pub fn ending(&self) -> Option<&Bytes> {
        self.trust.ending.as_ref()
    }

    /// The revocation in that record.
    pub fn end(&self) -> Option<Revocation> {
        Mail::in_record(self.ending()?)?.revocation().cloned()
    }

    /// Whether the standing revocations together say all that this one says.
    pub fn upholds(&self, revocation: &Revocation) -> bool {
        self.trust.revoked.covers(revocation)
    }

    /// The revocation with this hash if it is held, and whether it is confirmed.
    pub fn revocation(&self, hash: &Hash) -> Option<(&Revocation, bool)> {
        self.trust.get(hash).map(|held| (&held.revocation, held.is_confirmed))
    }

    /// The mail that has confirmed the revocation.
    pub fn confirmation_of(&self, revocation: &Revocation) -> Option<Mail> {
        Mail::in_record(&self.trust.get(&revocation.hash()).filter(|held| held.is_confirmed)?.record)
    }

    /// The next step towards handing over this link code or recovery key. `None` once that is decided or void.
    pub fn handover_step(&self, key: DeviceId) -> Option<HandoverStep> {
        let attempts = self.handovers_of(key).map(|held| &held.revocation);
        let step = self.steps.next_step(key, attempts).filter(|_| !self.is_handed_over(key))?;
        let is_left_out = |(_, list): (DeviceId, &List)| step.handover.disowns(&list.packages[0].credential);
        let is_objectionable =
            step.is_first() && step.handover.replaces_recovery_key() && self.device_lists().any(is_left_out);
        Some(if is_objectionable { step.objection() } else { step })
    }

    /// The next step for each replacement of the recovery key that is locked or must be voided. Until then nobody can
    /// tell which key is the user's, so every device sees these through.
    pub fn pressing_steps(&self) -> impl Iterator<Item = HandoverStep> {
        self.next_steps().filter(|step| step.handover.replaces_recovery_key() && !step.is_first())
    }

    /// Whether relays have yet to decide on an objection to a replacement of the recovery key.
    pub fn is_voiding(&self) -> bool {
        self.pressing_steps().any(|step| step.is_void())
    }

    /// Whether the credential rests on a replacement of the recovery key that is locked, and so about to be decided.
    pub fn is_about_to_admit(&self, credential: &Credential) -> bool {
        let names = chain(credential);
        self.pressing_steps().filter(|step| !step.is_void()).any(|HandoverStep { handover, .. }| {
            names.windows(2).any(|pair| pair[0] == handover.device && handover.spared.contains(&pair[1]))
        })
    }

    fn next_steps(&self) -> impl Iterator<Item = HandoverStep> {
        let unconfirmed = self.trust.all().filter(|held| !held.is_confirmed && held.revocation.is_handover());
        let keys: BTreeSet<_> =
            unconfirmed.map(|held| held.revocation.device).chain(self.steps.keys()).collect();
        keys.into_iter().filter_map(|key| self.handover_step(key))
    }

    pub fn is_handed_over(&self, key: DeviceId) -> bool {
        self.handovers_of(key).any(|held| held.is_confirmed)
    }

    /// Whether a later replacement of the recovery key has been signed to take this unconfirmed one's place.
    pub fn is_superseded(&self, handover: &Revocation) -> bool {
        !self.revocation(&handover.hash()).is_some_and(|(_, is_confirmed)| is_confirmed)
            && self.handovers_of(handover.device).any(|later| later.revocation.supersedes(handover))
    }

    /// Whether relays have decided that it will never be confirmed.
    pub fn has_voided(&self, handover: &Revocation) -> bool {
        self.steps.have_voided(handover)
    }

    /// Whether relays have voided it, or will give it no lock and hold none on its key, since a higher attempt has come.
    pub fn is_hopeless(&self, handover: &Revocation) -> bool {
        self.has_voided(handover)
            || self
                .handover_step(handover.device)
                .is_some_and(|step| step.is_first() && step.handover != *handover)
    }

    /// The handover from a recovery key to one that it has certified. Of its devices, only those `kept` stay trusted.
    /// It supersedes earlier attempts, which would otherwise block every later one.
    pub fn replacement(&self, old: &Identity, new: &Identity, mut kept: Vec<DeviceId>) -> Revocation {
        let name = recovery_name(old.key.public());
        kept.push(recovery_name(new.key.public()));
        kept.extend(self.handovers_of(name).map(|held| held.revocation.tag()));
        Revocation::sign(old, name, kept)
    }

    fn handovers_of(&self, key: DeviceId) -> impl Iterator<Item = &Held> {
        self.trust.all().filter(move |held| held.revocation.device == key && held.revocation.is_handover())
    }

    /// The unconfirmed revocations and the steps of handovers that a relay endorses, if it has this directory and this
    /// date, and hears nothing from the `silent` relays.
    pub fn endorsable(&self, unix_s: u64, silent: RelaySet) -> Vec<Hash> {
        let is_sound = |HandoverStep { handover, .. }: &HandoverStep| match handover.signer.code() {
            None => self.trusts(&handover.signer),
            Some(code) => {
                let is_open = |package: &KeyPackage| {
                    package.credential == handover.signer.certifier()
                        && self.trusts(&package.credential)
                        && unix_s < package.expires_unix_s
                };
                self.code_package(code).is_some_and(is_open)
                    && handover.spared == Vec::from_iter(handover.signer.claimed_device())
            }
        };
        let unconfirmed = self.trust.all().filter(|held| !held.is_confirmed).map(|held| &held.revocation);
        let steps = self.next_steps().filter(is_sound);
        let steps = steps.flat_map(|step| [step.despite(silent), Some(step)]).flatten();
        let plain = unconfirmed.filter(|known| !known.is_handover() && self.trusts(&known.signer));
        plain.map(Revocation::hash).chain(steps.map(|step| step.hash())).collect()
    }

    pub fn code_package(&self, code: DeviceId) -> Option<&KeyPackage> {
        Some(&self.lists.get(&code)?.packages[0]).filter(|package| package.kind == PackageKind::Code)
    }

    /// A device that has published no packages may read nothing.
    pub fn inbox_access(&self, device: DeviceId) -> InboxAccess {
        let Some(list) = self.lists.get(&device).filter(|list| list.is_of_device()) else {
            return InboxAccess::None;
        };
        let credential = &list.packages[0].credential;
        let chain = chain(credential);
        if self.trusts(credential) {
            InboxAccess::Whole
        } else if self.is_admitted(credential) && self.trust.undisputed().trusts(&chain) {
            InboxAccess::Before(self.trust.revoked.disowners(&chain).collect())
        } else {
            InboxAccess::None
        }
    }

    /// Those that revocations name, but for handovers.
    pub fn revoked_devices(&self) -> Vec<DeviceId> {
        let standing = self.trust.standing().map(|held| &held.revocation);
        let plain = standing.filter(|known| !known.is_handover() && !known.ends_account());
        plain.collect::<Revoked>().devices()
    }

    /// Forgets a revocation that relays have refused, by its record's digest. Returns it if that was its confirmation.
    pub fn withdraw(&mut self, digest: Hash) -> Option<Revocation> {
        let is_refused = |held: &Held| Record::digest(&Topic::Keys(self.user), &held.record) == digest;
        let confirmed = self.trust.all().find(|held| held.is_confirmed && is_refused(held)).cloned();
        self.trust.retain(|held| !is_refused(held));
        confirmed.map(|held| held.revocation)
    }

    /// The same for a link code. Returns whether the record was of one.
    pub fn withdraw_code(&mut self, digest: Hash) -> bool {
        let is_refused = |_: &DeviceId, list: &mut List| {
            list.packages[0].kind == PackageKind::Code
                && Record::digest(&Topic::Keys(self.user), &list.record) == digest
        };
        self.lists.extract_if(.., is_refused).count() > 0
    }

    /// Those that stand. The ones that used up link codes matter least, and come last.
    pub fn revocations(&self) -> Vec<Revocation> {
        let mut standing: Vec<_> = self.trust.standing().map(|held| held.revocation.clone()).collect();
        standing.sort_by_key(Revocation::is_of_code);
        standing
    }

    /// Those that stand, which every group must follow, and whether each is confirmed.
    pub fn in_force(&self) -> impl Iterator<Item = (&Revocation, bool)> {
        self.trust.standing().map(|held| (&held.revocation, held.is_confirmed))
    }

    /// As many of the standing ones as an add has room for.
    pub fn revocations_to_carry(&self) -> Vec<Revocation> {
        let mut bytes = 0;
        let fits = |revocation: &Revocation| {
            bytes += encode(revocation).len();
            bytes <= MAX_CARRIED_BYTES
        };
        self.revocations().into_iter().take_while(fits).collect()
    }

    /// The confirmed revocation that pardons most of the devices which lead to this trusted one, itself included.
    pub fn pardon_of(&self, credential: &Credential) -> Option<&Revocation> {
        let count = |known: &Revocation| credential.links.iter().filter(|(id, _)| known.pardons(*id)).count();
        let confirmed = self.trust.standing().filter(|held| held.is_confirmed).map(|held| &held.revocation);
        let best = confirmed.filter(|known| count(known) > 0).max_by_key(|known| count(known));
        best.filter(|_| self.trusts(credential))
    }

    /// What a device of a member asks for, to be seated with this package of its own.
    pub fn request_seat(&self, package: KeyPackage) -> Action {
        match self.pardon_of(&package.credential) {
            Some(pardon) => Action::Readmit { package, pardon: Box::new(pardon.clone()) },
            None => Action::AddDevice(package),
        }
    }

    /// The same for the holder of an invite link.
    pub fn request_join(&self, pass: LeafProof, package: KeyPackage) -> Action {
        match self.pardon_of(&package.credential) {
            Some(pardon) => Action::JoinPardoned { pass, package, pardon: Box::new(pardon.clone()) },
            None => Action::Join { pass, package },
        }
    }

    pub fn recovery_package(&self) -> Option<KeyPackage> {
        self.packages_of_kind(PackageKind::Recovery).next()
    }

    /// For [`crate::Member::propose_reset`].
    pub fn last_resort_packages(&self) -> Vec<KeyPackage> {
        self.packages_of_kind(PackageKind::LastResort).collect()
    }

    /// Adds the user with a package for each device, and last for its recovery key.
    pub fn add(&self, role: Role, unix_s: u64, rng: &mut Rng) -> Action {
        let mut packages: Vec<_> =
            self.device_lists().map(|(_, list)| list.pick(unix_s, rng).clone()).collect();
        packages.extend(self.recovery_package());
        Action::Add { user: self.user, role, packages, revocations: self.revocations_to_carry() }
    }

    fn insert_one(&mut self, record: &[u8], is_genuine: &impl Fn(&Endorsement) -> bool) -> bool {
        let Ok(Record::Authored(authored)) = Record::parse(record) else { return false };
        let (author, topic, record) =
            (authored.header.author, Topic::Keys(self.user), record.to_vec().into());
        let is_signed = || authored.header.kind == Kind::Mail && authored.is_signed_for(&topic);
        let endorsers = |endorsements: &[Endorsement], hash: Hash| -> RelaySet {
            let counted =
                endorsements.iter().take(RELAYS).filter(|by| by.statement.0 == hash && is_genuine(by));
            counted.map(|by| by.relay).collect()
        };
        let Ok(mail) = decode::<Mail>(authored.body) else { return false };
        if let Mail::Packages { generation, packages } = mail {
            return self.insert_list(author, List { generation, packages, record }, is_signed);
        }
        let Some(revocation) = mail.revocation().filter(|it| it.user() == self.user) else { return false };
        let is_sound = || {
            let is_endorsed = || match &mail {
                Mail::Confirmed(_, by) => endorsers(by, revocation.hash()).len() >= MAJORITY,
                Mail::Passed(step, by) => step.is_passed_by(endorsers(by, step.hash())),
                _ => true,
            };
            is_signed() && revocation.is_signed() && is_endorsed()
        };
        if let Mail::Passed(step, _) = &mail
            && !step.is_decision()
        {
            let is_news = !self.steps.holds(step) && !self.is_handed_over(revocation.device) && is_sound();
            if is_news {
                self.steps.insert(step.clone(), record);
            }
            return is_news;
        }
        let is_confirmed = !matches!(mail, Mail::Revocation(_));
        let held = Held { revocation: revocation.clone(), is_confirmed, record };
        let is_news = self.trust.is_news(&held) && is_sound();
        if is_news {
            self.trust.insert(held);
        }
        is_news
    }

    fn insert_list(&mut self, author: DeviceId, mut list: List, is_signed: impl Fn() -> bool) -> bool {
        let Some(first) = list.packages.first() else { return false };
        let Some(owner) = first.device().filter(|_| first.credential.user == self.user) else { return false };
        if !list.is_of_device() {
            // The package vouches for itself, and its generation could be anyone's. A backup may publish a code
            // again, which must not make it last longer.
            list.generation = u64::MAX - first.expires_unix_s;
        }
        let is_genuine = || match first.kind {
            // Whoever holds a code could sign itself a later expiry.
            PackageKind::Code if first.credential.certifier().claimed_device() != Some(author) => false,
            PackageKind::Recovery if !first.is_of_recovery_key() => false,
            PackageKind::Code | PackageKind::Recovery => list.packages.len() == 1 && first.verify(0).is_ok(),
            _ => {
                list.packages.iter().all(|package| package.credential == first.credential)
                    && first.credential.verify() == Some(author)
            }
        };
        let rank = |list: &List| (list.generation, list.record.clone());
        let is_news =
            self.lists.get(&owner).is_none_or(|held| rank(held) < rank(&list)) && is_signed() && is_genuine();
        if is_news {
            self.lists.insert(owner, list);
        }
        is_news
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
        !matches!(self.packages[0].kind, PackageKind::Recovery | PackageKind::Code)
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
