//! Why the device is offline, or a board is waiting.

use std::collections::BTreeSet;

use tessellate_wire::limits::SAVED_RELAYS;
use tessellate_wire::{BoardId, BoardKey, GroupId, RelayId, Topic};

use super::Device;
use crate::membership::{Error, GroupInfo, Status};
use crate::obstacles::Obstacle;
use crate::{Code, Connectivity, Document, Store};

/// One reason why something waits.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Finding {
    pub code: Code,
    /// For people. It may quote a relay.
    pub message: String,
    /// `None` if it concerns the whole device. A group's first board also stands for the group.
    pub board: Option<BoardId>,
    /// The relay on whose word alone it rests, if the device knows of one.
    pub relay: Option<RelayId>,
}

impl<S: Store, D: Document> Device<S, D> {
    /// The device's findings come first, and then those of groups and of the boards that are open or have work.
    /// It asks no relay anything, and is empty if nothing waits.
    pub fn diagnose(&self) -> Vec<Finding> {
        let mut findings = self.diagnose_device();
        let is_device_well = findings.is_empty();
        let waiting = self.core.membership.changes().filter(|change| change.outcome.is_none());
        let waiting: BTreeSet<Option<GroupId>> = waiting.map(|change| change.group).collect();
        let of_changes =
            |group| (is_device_well && waiting.contains(&group)).then(|| self.diagnose_changes(group));
        findings.extend(of_changes(None));
        for info in self.core.membership.groups() {
            let (board, found) = (Some(info.group.first_board()), self.diagnose_group(info));
            findings.extend(found.or_else(|| of_changes(Some(info.group))).map(|it| Finding { board, ..it }));
        }
        for id in BTreeSet::from_iter(
            self.core.context.sharing.keys().filter(|id| self.core.context.is_sharing(**id)),
        ) {
            let waits = "an add or a link waits until the board is read, and has a snapshot without its deleted content";
            let found = match self.core.context.refusals.by_board.get(id) {
                Some(refusal) => finding(refusal.into(), format!("{waits}: {refusal}")),
                None => finding(Code::Syncing, waits),
            };
            let board = Some(if id.key == BoardKey::INDEX { id.group.first_board() } else { *id });
            findings.push(Finding { board, ..found });
        }
        for id in self.boards_awaiting_restores() {
            let message = "another device has begun a restore, and has up to 30 s to end it";
            findings.push(Finding { board: Some(id), ..finding(Code::AwaitsRestore, message) });
        }
        let unannounced = self.downloads.keys().filter_map(|topic| match *topic {
            Topic::Blob(id, blob) => self.is_unannounced(id, blob).then_some(id),
            _ => None,
        });
        for id in BTreeSet::from_iter(unannounced) {
            let message = "the board has no word of an attachment that is asked for: its author is offline, or it is another board's";
            findings.push(Finding { board: Some(id), ..finding(Code::AwaitsMember, message) });
        }
        let open = self.boards.keys().copied().filter(|id| self.shown_board(*id).is_some());
        for id in BTreeSet::from_iter(open.chain(self.ledger_boards())) {
            let board = Some(if id.key == BoardKey::INDEX { id.group.first_board() } else { id });
            findings.extend(
                self.diagnose_board(id, is_device_well).into_iter().map(|it| Finding { board, ..it }),
            );
        }
        findings
    }

    fn diagnose_device(&self) -> Vec<Finding> {
        let (context, standing) = (&self.core.context, self.core.membership.standing());
        let mut findings = Vec::from_iter(standing.code().map(|code| finding(code, standing)));
        match self.connectivity() {
            Connectivity::Offline => {
                if self.renewal.awaits_first {
                    findings.push(finding(Code::NotAdmitted, "the app has yet to give an admission token"));
                }
                for (relay, refusal) in RelayId::ALL.map(Some).into_iter().zip(&context.refusals.by_relay) {
                    findings.extend(refusal.as_deref().map(|it| Finding { relay, ..finding(it.into(), it) }));
                }
                findings.push(finding(Code::Offline, "no relay can be reached"));
                return findings;
            }
            Connectivity::CutOff { reachable, .. } => {
                let message = format!("only {} of the five relays can be reached", reachable.len());
                findings.push(finding(Code::NoMajority, message));
            }
            Connectivity::Online { .. } => {}
        }
        if context.link.storing_relays().len() < SAVED_RELAYS {
            findings
                .push(finding(Code::CannotSave, "saving takes two relays that are in reach and can store"));
        }
        findings
    }

    /// Why the changes in a group wait, or those to the user's devices.
    fn diagnose_changes(&self, group: Option<GroupId>) -> Finding {
        let unix_s = self.core.context.calendar.best_guess();
        match group.is_some_and(|group| self.core.membership.awaits_allowance(group, unix_s)) {
            true => {
                finding(Code::Busy, "the user has made many changes in this group, so further ones go slowly")
            }
            false => finding(Code::Saving, "changes are on their way to relays"),
        }
    }

    fn diagnose_board(&self, id: BoardId, is_device_well: bool) -> Vec<Finding> {
        let (status, group) = (self.board_status(id), self.core.membership.group(id.group));
        let mut findings = Vec::from_iter(match group.map(|info| info.status) {
            _ if status.is_purged => Some(finding(Code::Purged, crate::Error::Purged)),
            Some(Status::Deleted) => Some(finding(Code::Deleted, tessellate_group::Reason::Deleted)),
            Some(Status::Forked) => Some(finding(Code::Forked, Error::Forked)),
            status if status == Some(Status::Removed) || self.is_uninvited(id) => {
                Some(finding(Code::NotMember, Error::NotMember))
            }
            None => Some(finding(Code::Joining, "the device has yet to find an invitation to the group")),
            _ => None,
        });
        let unsaved = status.unsaved_work();
        if findings.is_empty() && (unsaved > 0 || status.is_open && !status.is_synced) {
            findings.extend(match self.core.context.refusals.by_board.get(&id) {
                Some(refusal) => Some(finding(refusal.into(), refusal)),
                None if !is_device_well || group.and_then(|info| self.diagnose_group(info)).is_some() => None,
                None if unsaved > 0 => Some(self.diagnose_unsaved(id.group)),
                None => Some(finding(Code::Syncing, "the board is being read")),
            });
        }
        if let relay @ Some(_) = status.claimed_by {
            let message = "one relay alone says that it holds more of this board, and has not supplied it";
            findings.push(Finding { relay, ..finding(Code::Claimed, message) });
        }
        if status.has_refused_work() {
            findings
                .push(finding(Code::RefusedWork, "some of this device's edits or attachments were refused"));
        }
        findings
    }

    fn diagnose_unsaved(&self, group: GroupId) -> Finding {
        let for_key = |why| finding(Code::AwaitsKey, format!("edits wait, since {why}"));
        match self.core.sealing_epoch(group) {
            Err(Obstacle::OwnRemoval) => {
                finding(Code::AwaitsRemoval, "edits wait for a removal that this device has asked for")
            }
            Err(Obstacle::NewerKey) => for_key("the device has heard of a key that it has yet to get"),
            Err(Obstacle::UnsharedKey) => for_key("the relay or the recovery key lags behind the device"),
            Ok(_) if self.outbox.awaits_second_opinion(group) => {
                for_key("no second relay has said whether the key is the newest")
            }
            _ => finding(Code::Saving, "edits or attachments are on their way to relays"),
        }
    }

    fn diagnose_group(&self, info: &GroupInfo) -> Option<Finding> {
        if info.needs_upgrade {
            Some(finding(Code::NeedsUpgrade, Error::NeedsUpgrade))
        } else if info.status == Status::Joining && self.core.membership.awaits_member(info.group) {
            let message = "a group waits for one of its members to come online and let this device in";
            Some(finding(Code::AwaitsMember, message))
        } else if info.status == Status::Joining {
            Some(finding(Code::Joining, "the device has yet to get into a group"))
        } else if info.is_leaving {
            Some(finding(
                Code::AwaitsMember,
                "leaving a group waits for another of its members to come online",
            ))
        } else {
            let message = "a group's title waits for a member that has its key to come online";
            info.is_title_stale.then(|| finding(Code::AwaitsMember, message))
        }
    }
}

fn finding(code: Code, message: impl ToString) -> Finding {
    Finding { code, message: message.to_string(), board: None, relay: None }
}
