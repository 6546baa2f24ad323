//! The changes that the app has asked for. Each has parts, and gets one outcome when the last part ends.
//!
//! A part is an intent or a piece of mail. Its row is deleted in the turn that ends it, so a crash neither
//! loses a change nor ends it twice.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tessellate_wire::record::Record;
use tessellate_wire::{DeviceId, GroupId, Hash, Refusal, Topic, UserId};

use super::ledger::Ledger;
use super::refused::BOARDS_CLOSED;
use super::{Asked, ChangeId, ChangeInfo, Committed, Event, Host, Membership, Refused, Shared};
use crate::rows::Table;

#[derive(Default)]
pub(super) struct Changes {
    pub ledger: Ledger,
    open: BTreeMap<ChangeId, Progress>,
    /// Earlier releases stored an `Option`, which is encoded like a list of one or none.
    posts: BTreeMap<Hash, (Topic, Vec<ChangeId>)>,
    next_id: u64,
    /// Changes that are complete by this epoch of the group, or a later one, stay open with no parts.
    held_from: BTreeMap<GroupId, u64>,
    /// A change to the user's devices has lost its last part.
    pub has_unchecked: bool,
}

/// How one part ended.
pub(super) enum Part {
    /// Mail is saved, or there was nothing to do.
    Done,
    Committed {
        epoch: u64,
    },
    /// The user is a member, but some of its devices have no seat yet.
    PartlyAdded {
        epoch: u64,
        user: UserId,
        why: Refused,
    },
    /// Refuses the change only if no other user is added.
    NotAdded {
        user: UserId,
        why: Refused,
    },
    Refused(Refused),
}

#[derive(Default, Serialize, Deserialize)]
struct Progress {
    group: Option<GroupId>,
    parts: u32,
    epoch: Option<u64>,
    left_out: Vec<(UserId, String)>,
    refusal: Option<Refused>,
    #[serde(deserialize_with = "crate::rows::or_default")]
    ended_invites: Vec<DeviceId>,
    /// The devices that a revocation was asked to keep.
    #[serde(deserialize_with = "crate::rows::or_default")]
    kept: Vec<DeviceId>,
}

impl Changes {
    pub fn open(host: &dyn Host) -> Changes {
        let open: BTreeMap<ChangeId, Progress> = host.rows().all(Table::Changes).into_iter().collect();
        Changes {
            ledger: Ledger::open(host, open.iter().map(|(change, progress)| (*change, progress.group))),
            open,
            posts: host.rows().all(Table::Posts).into_iter().collect(),
            next_id: host.rows().get(&Table::NextId.key()).unwrap_or(0),
            held_from: BTreeMap::new(),
            has_unchecked: false,
        }
    }

    pub fn next_id(&mut self, host: &mut dyn Host) -> u64 {
        self.next_id += 1;
        host.rows_mut().put(Table::NextId.key(), &self.next_id);
        self.next_id
    }

    /// The caller adds at least one part in the same turn.
    pub fn start(&mut self, host: &mut dyn Host, group: Option<GroupId>, asked: Asked) -> ChangeId {
        let change = ChangeId(self.next_id(host));
        self.ledger.start(host, change, group, asked);
        host.sync_rows();
        self.open.insert(change, Progress { group, ..Progress::default() });
        change
    }

    pub fn add_part(&mut self, host: &mut dyn Host, change: ChangeId) {
        if let Some(progress) = self.open.get_mut(&change) {
            progress.parts += 1;
            host.rows_mut().put(Table::Changes.of(&change), progress);
        }
    }

    /// The caller ends a part in the same turn.
    pub fn note_ended_invites(&mut self, change: ChangeId, invites: &[DeviceId]) {
        self.open.get_mut(&change).into_iter().for_each(|progress| progress.ended_invites.extend(invites));
    }

    pub fn end_part(&mut self, host: &mut dyn Host, change: ChangeId, part: Part) -> Option<Event> {
        let progress = self.open.get_mut(&change)?;
        progress.note(part);
        if progress.group.is_none() {
            // It ends in `give_due_outcomes`, which checks its effect in the directory.
            host.rows_mut().put(Table::Changes.of(&change), progress);
            self.has_unchecked |= progress.parts == 0;
            return None;
        }
        self.end_if_due(host, change)
    }

    /// The caller adds a part in the same turn.
    pub fn note_kept(&mut self, change: ChangeId, devices: &[DeviceId]) {
        self.open.get_mut(&change).into_iter().for_each(|progress| progress.kept.extend(devices));
    }

    /// Lists a refusal that no call of this device waits for.
    pub fn report_refused(
        &mut self,
        host: &mut dyn Host,
        group: Option<GroupId>,
        asked: Asked,
        why: Refused,
    ) -> Option<Event> {
        let change = self.start(host, group, asked);
        self.end_part(host, change, Part::Refused(why))
    }

    fn end_if_due(&mut self, host: &mut dyn Host, change: ChangeId) -> Option<Event> {
        let progress = self.open.get(&change)?;
        let is_held = match progress.group {
            Some(group) => self.held_from.get(&group).is_some_and(|first| progress.epoch >= Some(*first)),
            // A revocation is a removal from every group.
            None => {
                let revokes = |info: &ChangeInfo| {
                    matches!(
                        info.asked,
                        Asked::RevokeDevice { .. } | Asked::ReplaceRecoveryKey | Asked::Offboard { .. }
                    )
                };
                !self.held_from.is_empty() && self.ledger.get(change).is_some_and(revokes)
            }
        };
        if progress.parts > 0 || is_held {
            host.rows_mut().put(Table::Changes.of(&change), progress);
            return None;
        }
        host.rows_mut().delete(Table::Changes.of(&change));
        let progress = self.open.remove(&change)?;
        let (group, result) = (progress.group, progress.result());
        self.ledger.end(host, change, result.clone());
        host.sync_rows();
        Some(Event::Outcome { change, group, result })
    }

    /// Sends mail, as a part of each of these changes.
    pub fn post(
        &mut self,
        host: &mut dyn Host,
        topic: Topic,
        record: Bytes,
        part_of: impl IntoIterator<Item = ChangeId>,
    ) {
        let (digest, changes) = (Record::digest(&topic, &record), Vec::from_iter(part_of));
        changes.iter().for_each(|change| self.add_part(host, *change));
        host.rows_mut().put(Table::Posts.of(&digest), &(topic, &changes));
        self.posts.insert(digest, (topic, changes));
        host.post(topic, record);
    }

    pub fn handle_posted(
        &mut self,
        host: &mut dyn Host,
        digest: Hash,
        result: Result<(), Refusal>,
    ) -> Vec<Event> {
        let Some((topic, changes)) = self.posts.remove(&digest) else { return Vec::new() };
        host.rows_mut().delete(Table::Posts.of(&digest));
        let part = || match (topic, &result) {
            (Topic::Keys(_), Err(refusal)) => Part::Refused(Refused(refusal.to_string())),
            (Topic::Lifts(_), Err(refusal)) => Part::Refused(Refused(format!("{BOARDS_CLOSED}: {refusal}"))),
            // The add stands without its invitation: the user can still open the group by its id.
            _ => Part::Done,
        };
        changes.into_iter().filter_map(|change| self.end_part(host, change, part())).collect()
    }

    fn complete(&self) -> impl Iterator<Item = (&ChangeId, &Progress)> {
        self.open.iter().filter(|(_, progress)| progress.parts == 0)
    }

    pub fn is_creation(&self, change: ChangeId) -> bool {
        self.ledger.get(change).is_some_and(|info| info.asked == Asked::CreateGroup)
    }

    pub fn is_posting(&self, digest: &Hash) -> bool {
        self.posts.contains_key(digest)
    }

    pub fn is_posting_to(&self, topic: Topic) -> bool {
        self.posts.values().any(|(posted, _)| *posted == topic)
    }

    /// The digests of what is on its way to an inbox, and of lifts.
    pub fn mail_in_flight(&self) -> impl Iterator<Item = Hash> {
        self.posts
            .iter()
            .filter(|(_, (topic, _))| matches!(topic, Topic::Inbox(_) | Topic::Lifts(_)))
            .map(|(digest, _)| *digest)
    }

    pub fn is_posting_for(&self, change: ChangeId) -> bool {
        self.posts.values().any(|(_, changes)| changes.contains(&change))
    }

    pub fn has_refused_part(&self, change: ChangeId) -> bool {
        self.open.get(&change).is_some_and(|progress| progress.refusal.is_some())
    }

    pub fn has_committed_part(&self, change: ChangeId) -> bool {
        self.open.get(&change).is_some_and(|progress| progress.epoch.is_some())
    }

    pub fn is_changing_devices(&self) -> bool {
        self.open.values().any(|progress| progress.group.is_none())
    }

    pub fn count_in(&self, group: GroupId) -> usize {
        self.open.values().filter(|progress| progress.group == Some(group)).count()
    }
}

impl Membership {
    /// Whether mail is on its way to an inbox, such as the keys that a former member hands back.
    pub fn is_mailing(&self) -> bool {
        self.shared.changes.mail_in_flight().next().is_some()
    }

    /// Outcomes wait if their epoch is `first` or later.
    pub fn hold_outcomes(&mut self, group: GroupId, first: Option<u64>) {
        let changes = &mut self.shared.changes;
        match first {
            Some(first) => changes.held_from.insert(group, first),
            None => changes.held_from.remove(&group),
        };
    }

    pub fn give_due_outcomes(&mut self, host: &mut dyn Host) {
        let Shared { changes, account, events, .. } = &mut self.shared;
        changes.has_unchecked = false;
        for (change, progress) in changes.open.iter_mut().filter(|(_, progress)| progress.parts == 0) {
            progress.refusal = progress.refusal.take().or_else(|| account.shortfall(&progress.kept));
            if let Some(Asked::RevokeDevice { device }) = changes.ledger.get(*change).map(|info| &info.asked)
            {
                progress.refusal = progress.refusal.take().map(|why| account.qualify(why, *device));
            }
        }
        let complete: Vec<_> = changes.complete().map(|(change, _)| *change).collect();
        events.extend(complete.into_iter().filter_map(|change| changes.end_if_due(host, change)));
    }

    /// The group and epoch of each change that is complete, but whose outcome is held.
    pub fn waiting_outcomes(&self) -> Vec<(GroupId, u64)> {
        self.shared
            .changes
            .complete()
            .filter_map(|(_, progress)| progress.group.zip(progress.epoch))
            .collect()
    }
}

impl Progress {
    fn note(&mut self, part: Part) {
        self.parts = self.parts.saturating_sub(1);
        match part {
            Part::Done => {}
            Part::Committed { epoch } => self.epoch = self.epoch.max(Some(epoch)),
            Part::PartlyAdded { epoch, user, why } => {
                self.epoch = self.epoch.max(Some(epoch));
                self.left_out.push((user, why.0));
            }
            Part::NotAdded { user, why } => self.left_out.push((user, why.0)),
            Part::Refused(why) => self.refusal = self.refusal.take().or(Some(why)),
        }
    }

    fn result(self) -> Result<Committed, Refused> {
        match (self.refusal, self.epoch, self.left_out.first()) {
            (Some(why), ..) => Err(why),
            (None, None, Some((_, why))) => Err(Refused(why.clone())),
            (None, epoch, _) => Ok(Committed {
                epoch: epoch.unwrap_or(0),
                left_out: self.left_out,
                ended_invites: self.ended_invites,
            }),
        }
    }
}
