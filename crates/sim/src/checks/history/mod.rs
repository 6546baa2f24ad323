//! What users have asked for and been told, and the checks that know nothing else.
//!
//! The other checks read messages and disks, and so tend to learn the code's own excuses. These hold the product to
//! what its users could find out.

mod delays;
mod leaks;
mod recording;
mod rosters;
mod survival;

use tessellate_device::VersionId;
use tessellate_device::membership::{Asked, Change, ChangeId, RecoveryKey, Role};
use tessellate_wire::{BlobId, BoardId, GroupId, Map, Time, UserId};

use self::rosters::Rosters;
use crate::world::Backup;
use crate::{Dev, World};

/// The ways in which a history can be wrong.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Harm {
    RefusedChangeTakesEffect,
    RemovalDoesNotHold,
    BackupRepeatsChange,
    LostValue,
    LostFile,
    LostVersion,
    LeakToNewcomer,
    LeakToRemovedUser,
    LateEdit,
    /// One of the checks that panic has failed, which ends the run.
    Panic,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Finding {
    pub harm: Harm,
    pub what: String,
}

#[derive(Debug, Clone, PartialEq)]
pub enum Ask {
    Change(GroupId, Change),
    Offboard { user: UserId, successor: Option<UserId> },
    DeleteAccount,
    Detach(BoardId, Option<Role>),
    Purge(BoardId),
}

pub struct History {
    space: GroupId,
    /// As the history began.
    first_roles: Map<UserId, Role>,
    pub(crate) recovery_keys: Map<UserId, RecoveryKey>,
    calls: Vec<Call>,
    works: Vec<Work>,
    /// Each with the changes that wait in it.
    backups: Vec<(Backup, Vec<ChangeId>)>,
    /// Orders calls, works and what becomes of them, of which several can have one time.
    ticks: Tick,
    /// When a relay first had a fault.
    troubled_from: Option<Tick>,
    /// Two sound relays are in reach of every device, and no more.
    is_in_outage: bool,
    pub findings: Vec<Finding>,
}

type Tick = u64;

#[derive(Debug)]
struct Call {
    device: Dev,
    user: UserId,
    ask: Ask,
    at: Tick,
    /// An id is used again if a crash loses its change.
    change: Option<(ChangeId, Asked)>,
    end: Option<End>,
    /// The groups that it changes, as far as its device knew.
    scope: Vec<GroupId>,
    /// It purges a board that its device knew to have moved, or was moving.
    follows_move: bool,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum End {
    Done(Tick),
    Refused(Tick),
}

#[derive(Debug)]
struct Work {
    device: Dev,
    user: UserId,
    board: BoardId,
    item: Item,
    made: (Tick, Time),
    saved: Option<(Tick, Time)>,
    is_in_outage: bool,
}

/// `edit` is a place in the list of all edits.
#[derive(Debug, Clone)]
enum Item {
    Value { key: String, edit: usize },
    Erasure { key: String, edit: usize },
    File { blob: BlobId, content: String },
    Version(VersionId),
}

impl History {
    /// Ends the faults, and makes every check. Backups are started last, once `meanwhile` has made them staler.
    pub fn check(&mut self, world: &mut World, meanwhile: impl FnOnce(&mut History, &mut World)) {
        self.is_in_outage = false;
        self.come_to_rest(world);
        self.check_delays();
        self.check_survival(world);
        self.check_refusals(world);
        self.check_removals(world);
        meanwhile(self, world);
        self.come_to_rest(world);
        self.check_backups(world);
        self.check_leaks(world);
    }

    /// For a script. Panics with the first finding.
    #[track_caller]
    pub fn assert_sound(&mut self, world: &mut World) {
        self.check(world, |_, _| {});
        if let Some(Finding { harm, what }) = self.findings.first() {
            panic!("{harm:?}: {what}");
        }
    }

    fn come_to_rest(&mut self, world: &mut World) {
        world.end_faults();
        // A change of many steps looks settled between two of them.
        for _ in 0..2 {
            self.pass(world, crate::ms(5_000));
            world.settle();
        }
        self.observe(world);
    }

    fn report(&mut self, harm: Harm, whats: impl IntoIterator<Item = String>) {
        self.findings.extend(whats.into_iter().take(1).map(|what| Finding { harm, what }));
    }

    fn detaches(&self, board: BoardId) -> impl Iterator<Item = &Call> {
        self.calls.iter().filter(move |call| matches!(call.ask, Ask::Detach(of, _) if of == board))
    }

    /// Whether anyone has asked to let the user in, before the removal could know that or after it.
    fn may_be_back(&self, user: UserId, removal: &Call) -> bool {
        self.calls.iter().any(|call| call.grants(user).is_some() && !call.has_ended_before(removal.at))
    }

    fn may_have_lost_seat(&self, user: UserId) -> bool {
        self.calls.iter().any(|call| call.shuts_out() == Some(user))
    }
}

impl Call {
    /// The role that it asks for this user to have.
    fn grants(&self, to: UserId) -> Option<Role> {
        match &self.ask {
            Ask::Change(_, Change::Add { users, role }) if users.contains(&to) => Some(*role),
            Ask::Change(_, Change::SetRole { user, role }) if *user == to => Some(*role),
            Ask::Change(_, Change::SetOwner { user }) | Ask::Offboard { successor: Some(user), .. } => {
                (*user == to).then_some(Role::Admin)
            }
            _ => None,
        }
    }

    fn shuts_out(&self) -> Option<UserId> {
        match self.ask {
            Ask::Change(_, Change::Remove { user }) | Ask::Offboard { user, .. } => Some(user),
            Ask::Change(_, Change::Leave) | Ask::DeleteAccount => Some(self.user),
            _ => None,
        }
    }

    fn has_ended_before(&self, tick: Tick) -> bool {
        matches!(self.end, Some(End::Done(at) | End::Refused(at)) if at < tick)
    }

    fn is_refused(&self) -> bool {
        matches!(self.end, Some(End::Refused(_)))
    }
}

impl Work {
    fn is_saved_before(&self, call: &Call) -> bool {
        self.saved.is_some_and(|(saved, _)| saved < call.at)
    }
}

/// At rest.
fn moved_to(world: &World, board: BoardId) -> Option<GroupId> {
    world.devices().into_iter().find_map(|device| world.device(device).moved_to(board))
}

fn value_of(key: &str) -> String {
    format!("{} of {key}.", super::PLAINTEXT)
}
