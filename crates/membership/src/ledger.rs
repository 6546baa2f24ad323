//! What the app has asked for and what came of it, kept so that it can be shown after a restart.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tessellate_wire::{DeviceId, GroupId, UserId};

use super::{Change, ChangeId, Committed, Host, Membership, Refused, Role};
use crate::rows::Table;

/// Outcomes are kept for an app that was not listening, and most apps never dismiss one. A failure stays until it is
/// dismissed, or bulk work would hide it.
const KEPT_SUCCESSES: usize = 64;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeInfo {
    pub id: ChangeId,
    /// `None` for an offboarding, or a change to the user's devices.
    pub group: Option<GroupId>,
    pub asked: Asked,
    /// By this device's clock.
    pub asked_unix_s: u64,
    /// `None` while the change is waiting.
    pub outcome: Option<Result<Committed, Refused>>,
}

/// The call that started a change.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[non_exhaustive]
pub enum Asked {
    /// Asked of a release before 0.4.0, which kept no description and no date.
    Unrecorded,
    CreateGroup,
    Join,
    Change(Change),
    CreateInvite {
        invite: DeviceId,
        role: Role,
        valid_for_s: u64,
    },
    RevokeDevice {
        device: DeviceId,
    },
    ReplaceRecoveryKey,
    #[doc(hidden)]
    AcceptNewestRules,
    /// Listed only if relays have refused the link code, or a group has no room for it.
    LinkDevice,
    /// Listed only if relays have refused the device's name, which its user's other devices then lack.
    RenameDevice,
    Offboard {
        user: UserId,
        successor: Option<UserId>,
    },
    PurgeBoards {
        count: usize,
    },
    /// A step of detaching a board, in which the space or the new group names the other.
    Detach {
        to: GroupId,
    },
    DeleteAccount,
    /// The whole of detaching a board, or of bringing over what its old copy has got since.
    DetachBoard {
        board: tessellate_wire::BoardKey,
    },
    /// Making sure that no earlier purge erases the boards that the device has taken out of the trash.
    BringBack,
}

impl ChangeInfo {
    fn is_success(&self) -> bool {
        matches!(&self.outcome, Some(Ok(committed)) if committed.left_out.is_empty())
    }
}

impl Membership {
    /// Every change that is waiting or has failed in whole or in part, and the latest successes. Oldest first.
    pub fn changes(&self) -> impl Iterator<Item = &ChangeInfo> {
        self.shared.changes.ledger.iter()
    }

    pub fn change_info(&self, change: ChangeId) -> Option<&ChangeInfo> {
        self.shared.changes.ledger.get(change)
    }

    /// Drops a change that has ended from [`Self::changes`].
    pub fn dismiss_change(&mut self, host: &mut impl Host, change: ChangeId) {
        self.shared.changes.ledger.dismiss(host, change);
    }
}

#[derive(Default)]
pub(super) struct Ledger {
    entries: BTreeMap<ChangeId, ChangeInfo>,
    successes: BTreeSet<ChangeId>,
}

impl Ledger {
    pub fn open(host: &dyn Host, waiting: impl Iterator<Item = (ChangeId, Option<GroupId>)>) -> Ledger {
        let mut entries: BTreeMap<ChangeId, ChangeInfo> =
            host.rows().all(Table::Ledger).into_iter().collect();
        let successes = entries.values().filter(|entry| entry.is_success()).map(|entry| entry.id).collect();
        for (id, group) in waiting {
            let unrecorded =
                ChangeInfo { id, group, asked: Asked::Unrecorded, asked_unix_s: 0, outcome: None };
            entries.entry(id).or_insert(unrecorded);
        }
        Ledger { entries, successes }
    }

    /// Oldest first.
    pub fn iter(&self) -> impl Iterator<Item = &ChangeInfo> {
        self.entries.values()
    }

    pub fn get(&self, id: ChangeId) -> Option<&ChangeInfo> {
        self.entries.get(&id)
    }

    pub fn start(&mut self, host: &mut dyn Host, id: ChangeId, group: Option<GroupId>, asked: Asked) {
        let entry = ChangeInfo { id, group, asked, asked_unix_s: host.clock().unix_s, outcome: None };
        host.rows_mut().put(Table::Ledger.of(&id), &entry);
        self.entries.insert(id, entry);
    }

    pub fn end(&mut self, host: &mut dyn Host, id: ChangeId, outcome: Result<Committed, Refused>) {
        let Some(entry) = self.entries.get_mut(&id) else { return };
        entry.outcome = Some(outcome);
        host.rows_mut().put(Table::Ledger.of(&id), entry);
        if entry.is_success() {
            // Room is made first, since the change that ends now may be the oldest.
            if let Some(&oldest) = self.successes.first().filter(|_| self.successes.len() >= KEPT_SUCCESSES) {
                self.dismiss(host, oldest);
            }
            self.successes.insert(id);
        }
    }

    /// A change that is still waiting stays.
    pub fn dismiss(&mut self, host: &mut dyn Host, id: ChangeId) {
        if self.get(id).is_some_and(|entry| entry.outcome.is_some()) {
            self.entries.remove(&id);
            host.rows_mut().delete(Table::Ledger.of(&id));
            self.successes.remove(&id);
        }
    }
}
