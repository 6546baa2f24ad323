//! A change is bound to what its author knew, and gives way to any later change that it would undo.
//!
//! The roster applies this from the epoch that an intent names. Before that, the author applies it itself, to
//! each epoch that it enters between asking and signing.

use serde::{Deserialize, Serialize};
use tessellate_wire::{DeviceId, UserId};

use super::{Draft, Roster};
use crate::{Action, Intent, Outcome, Reason, Role};

/// Something that an epoch can change, and that a change asked before it must not undo.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Subject {
    Admission(UserId),
    Removal(UserId),
    Role(UserId),
    /// The user's loss of this role's rights.
    Demotion(UserId, Role),
    Title,
    /// The making of this link.
    Link(DeviceId),
    AnyAdmission,
    /// Any removal that ends the open links.
    EndOfLinks,
    Name(UserId),
    /// Who owns the group.
    Owner,
    Undeletion,
    /// Any board's return from the trash.
    Return,
    /// The detaching of this board.
    Move(tessellate_wire::BoardKey),
}

impl Action {
    /// The subjects whose change supersedes this action. Changes to keys and devices have none: a key update
    /// names the leaf that it replaces, and a revocation is final.
    pub fn gives_way_to(&self, asker: UserId) -> Vec<Subject> {
        let Some(needed) = self.needed_role() else { return Vec::new() };
        let mut subjects = vec![Subject::Admission(asker), Subject::Demotion(asker, needed)];
        match self {
            Action::Add { user, .. } => subjects.push(Subject::Removal(*user)),
            Action::RemoveUser(user) | Action::RemoveUserKeepingLinks(user) => {
                subjects.push(Subject::Admission(*user))
            }
            Action::SetRole { user, .. } => {
                subjects.extend([Subject::Admission(*user), Subject::Role(*user)])
            }
            Action::SetTitle { .. } => subjects.push(Subject::Title),
            Action::SetName { .. } => subjects.push(Subject::Name(asker)),
            // Its secret exists from the asking on, so whoever has gone since may have seen it.
            Action::CreateInvite { package, .. } | Action::CreateInviteOnTerms { package, .. } => {
                subjects.extend(package.device().map(Subject::Link).into_iter().chain([Subject::EndOfLinks]))
            }
            Action::Delete => subjects.extend([Subject::AnyAdmission, Subject::Undeletion]),
            Action::Undelete => subjects.push(Subject::Undeletion),
            Action::Purge(boards) => {
                subjects.extend(boards.iter().copied().map(Subject::Move).chain([Subject::Return]))
            }
            Action::SetOwner(user) => {
                subjects.extend([Subject::Admission(*user), Subject::Role(*user), Subject::Owner])
            }
            _ => {}
        }
        subjects
    }

    /// For the actions that can be superseded.
    pub(super) fn needed_role(&self) -> Option<Role> {
        match self {
            Action::Add { .. }
            | Action::RemoveUser(_)
            | Action::RemoveUserKeepingLinks(_)
            | Action::SetRole { .. }
            | Action::CreateInvite { .. }
            | Action::CreateInviteOnTerms { .. }
            | Action::SetOwner(_)
            | Action::Undelete
            | Action::Purge(_)
            | Action::Detach { .. }
            | Action::Delete => Some(Role::Admin),
            Action::SetTitle { .. } => Some(Role::Editor),
            Action::Leave | Action::SetName { .. } => Some(Role::Viewer),
            _ => None,
        }
    }
}

impl Roster {
    /// Whether an epoch after `known` has changed the subject. Exact only if the roster [`Self::remembers`] that far.
    pub fn has_changed_since(&self, subject: Subject, known: u64) -> bool {
        let changed_in = match subject {
            Subject::Removal(user) => self.removed_in.get(&user),
            _ => self.extension().and_then(|extension| extension.changed_in.get(&subject)),
        };
        changed_in.is_some_and(|epoch| *epoch > known)
    }

    /// Whether it holds every change after the epoch `known`.
    pub fn remembers(&self, known: u64) -> bool {
        known.saturating_add(1) >= self.oldest_open_epoch()
    }

    /// Whether someone who knew this epoch may have tried to remove a user who is no member, which takes back an add.
    /// Only the refusal is kept, and it names no user.
    pub fn may_have_removed_in_vain(&self, known: u64) -> bool {
        let mut later = self.decided.iter().filter(|((named, _), _)| *named >= known);
        known < self.oldest_open_epoch()
            || later.any(|(_, outcome)| *outcome == Outcome::Refused(Reason::UnknownTarget))
    }

    /// An author who lacks the right is left to be refused for that.
    pub(super) fn supersedes(&self, intent: &Intent) -> bool {
        let action = intent.action();
        let asker = action.needed_role().and_then(|role| self.authorise(intent.author(), role).ok());
        let subjects = asker.map(|asker| action.gives_way_to(asker));
        subjects.into_iter().flatten().any(|subject| self.has_changed_since(subject, intent.epoch()))
    }
}

impl Draft<'_> {
    pub(super) fn check_precedence(&self, intent: &Intent) -> Result<(), Reason> {
        if self.rules >= 3 && self.roster.supersedes(intent) { Err(Reason::Superseded) } else { Ok(()) }
    }

    pub(super) fn note_change(&mut self, subject: Subject) {
        self.changed.push(subject);
        if let Subject::Admission(user) | Subject::Removal(user) = subject {
            self.date_coming_or_going(user);
        }
        let epoch = self.before.epochs;
        // No intent is older than epoch 0, and removals have a record of their own.
        if let Some(extension) = &mut self.roster.standing.extension
            && epoch > 0
            && !matches!(subject, Subject::Removal(_))
        {
            extension.changed_in.insert(subject, epoch);
        }
    }

    /// Removing a user who is no member may take back an add that was never signed, and that a backup still holds.
    /// Only devices that enter this epoch hear of it, since a refusal leaves the roster as it was.
    pub(super) fn note_vain_removal(&mut self, action: &Action, known_epoch: u64, why: Reason) {
        if let Action::RemoveUser(user) | Action::RemoveUserKeepingLinks(user) = action
            && why == Reason::UnknownTarget
            && !self.roster.has_changed_since(Subject::Removal(*user), known_epoch)
        {
            self.changed.push(Subject::Removal(*user));
        }
    }

    /// Gives a user, new or not, its role.
    pub(super) fn give_role(&mut self, user: UserId, role: Role) {
        match self.roster.role(user) {
            None => {
                self.note_change(Subject::Admission(user));
                self.note_change(Subject::AnyAdmission);
                self.date_admission();
            }
            Some(held) => [Role::Editor, Role::Admin]
                .into_iter()
                .filter(|lost| role < *lost && *lost <= held)
                .for_each(|lost| self.note_change(Subject::Demotion(user, lost))),
        }
        self.roster.users.insert(user, role);
    }
}
