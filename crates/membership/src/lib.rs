//! The membership half of a device: its account, its groups' epochs, and the changes that it asks for.
//!
//! Calls and input only note what has happened. [`Membership::end_turn`] then works out what each group
//! that was touched should do next, so a burst of input costs one commit and one write.
//!
//! The door is [`Membership`]. It reaches the clock, the rows and the relays only through its [`Host`].

mod account;
mod api;
mod changes;
mod code;
mod confirming;
mod device_list;
mod devices;
mod effects;
mod ending;
mod enrolment;
mod following;
mod group;
mod groups;
mod handing_back;
mod heritage;
mod host;
mod input;
mod labels;
mod ledger;
mod lifting;
mod lookups;
mod moves;
mod offboarding;
mod operations;
mod owed;
mod own_links;
mod owning;
mod pacing;
mod questions;
mod refused;
mod replacing;
mod retry;
mod revoking;
mod text;
mod timers;
mod vault;

use std::collections::{BTreeMap, VecDeque};

use account::Account;
pub use api::*;
use changes::Changes;
pub use device_list::{DeviceInfo, DeviceStanding, DeviceState};
pub use enrolment::{Enrolment, LinkCode, RecoveryKey};
use following::Followings;
pub use following::describe_review;
use group::{Context, Group};
use groups::Groups;
pub use host::Host;
pub use labels::check_device_name;
pub use ledger::{Asked, ChangeInfo};
pub use lifting::{OwedLifts, Unlifted};
pub use lookups::Lookup;
use lookups::Lookups;
pub use moves::Purge;
use offboarding::Offboardings;
pub use operations::check_title;
use pacing::Pacing;
pub use refused::Refused;
use replacing::Replacement;
pub use revoking::Revoking;
use revoking::Unsent;
use tessellate_device_base::{Code, Store, agenda, question, rows};
pub use tessellate_group::{ContentKey, Identity, InviteLink, LinkTerms, Role};
use tessellate_wire::ids::MAJORITY;
use tessellate_wire::{Time, Topic};
pub use vault::{Vault, VaultError, VaultSecret};

pub struct Membership {
    shared: Shared,
    groups: Groups,
    unsent: BTreeMap<ChangeId, Unsent>,
    replacements: BTreeMap<ChangeId, Replacement>,
    ending: Option<ending::Ending>,

    upkeep_at: Time,
    is_connected: bool,
    is_dated: bool,
    devices_at: Option<Time>,
    /// The latest date that relays have agreed on since the store was opened.
    agreed_unix_s: Option<u64>,
    reported_standing: DeviceStanding,
    is_following_inbox: bool,
    has_exhausted_recovery_key: bool,
    seen_trust_changes: u64,
    /// Relays have refused some of the device's mail for its directory, for a reason that may pass.
    was_mail_refused: bool,
    introducing: retry::Retry,
    has_majority: bool,
    /// It has read all that its relay held of its user's directory when the session began.
    has_own_relays_directory: bool,
}

/// What all groups use.
struct Shared {
    settings: Settings,
    account: Account,
    changes: Changes,
    lookups: Lookups,
    pacing: Pacing,
    offboardings: Offboardings,
    followings: Followings,
    /// The user's topics that have not been read from a majority since the store was opened.
    unread: Vec<Topic>,
    /// The same since the session began.
    stale: Vec<Topic>,
    events: VecDeque<Event>,
    /// Until then, a Welcome that does not come is no reason to change relay.
    next_move_for_welcome: Time,
    /// As [`Membership::first_unsent`] found it in this turn.
    first_unsent: Option<ChangeId>,
}

impl Membership {
    /// Sets up a new store. Publishing the device's key packages is part of [`Self::is_account_settled`].
    pub fn enrol(host: &mut impl Host, settings: Settings, enrolment: Enrolment) -> Membership {
        let mut changes = Changes::default();
        let account = Account::enrol(host, &mut changes, &enrolment);
        Membership::start(host, settings, account, changes, Groups::default())
    }

    pub fn open(host: &mut impl Host, settings: Settings) -> Result<Membership, Error> {
        let (account, changes, groups) = (Account::open(host)?, Changes::open(host), Groups::open(host)?);
        Ok(Membership::start(host, settings, account, changes, groups))
    }

    pub fn identity(&self) -> &Identity {
        self.shared.account.identity()
    }

    /// Call after each round of input and at [`Self::deadline`], before writing rows and sending.
    pub fn end_turn(&mut self, host: &mut impl Host) {
        self.is_connected = host.relay().is_some();
        self.has_majority = self.is_connected && host.reachable().len() >= MAJORITY;
        if !std::mem::replace(&mut self.is_dated, host.date().is_some()) && self.is_dated {
            self.groups.touch_where(Group::needs_date).for_each(drop);
        }
        if self.is_connected && self.is_dated && host.clock().now >= self.next_upkeep() {
            self.upkeep(host);
        }
        let trust_changes = self.shared.account.trust_changes;
        if std::mem::replace(&mut self.seen_trust_changes, trust_changes) != trust_changes {
            // This comes first, since the recovery key is dropped once no group needs it.
            for group in self.groups.touch_where(|group| group.info().status == Status::Removed) {
                group.reclaim_seat(&mut self.shared.with(host));
            }
        }
        self.devices_at = [self.advance_proof(host), self.advance_devices(host)].into_iter().flatten().min();
        let first_unsent = self.first_unsent();
        if std::mem::replace(&mut self.shared.first_unsent, first_unsent)
            .is_some_and(|it| Some(it) != first_unsent)
        {
            self.groups.touch_where(Group::has_changes).for_each(drop);
        }
        self.begin_offboardings(host);
        self.groups.advance(&mut self.shared.with(host));
        while self.advance_followings(host) | self.advance_ending(host) {
            self.groups.advance(&mut self.shared.with(host));
        }
        self.end_offboardings(host);
        if self.shared.changes.has_unchecked {
            self.give_due_outcomes(host);
        }
        self.shared.lookups.advance(host).into_iter().for_each(|group| _ = self.groups.touch(group));
    }

    pub fn deadline(&self) -> Option<Time> {
        let upkeep_at = self.is_dated.then(|| self.next_upkeep());
        let deadlines = [
            self.groups.deadline(),
            self.shared.lookups.deadline(),
            self.shared.pacing.deadline(),
            self.devices_at,
            upkeep_at,
        ];
        deadlines.into_iter().flatten().min().filter(|_| self.is_connected)
    }

    /// Has the next turn write the states that wait for a lull.
    pub fn write_states_now(&mut self) {
        self.groups.touch_where(|group| group.weight() > 0).for_each(Group::write_state_now);
    }

    pub fn poll_event(&mut self) -> Option<Event> {
        self.shared.events.pop_front()
    }

    fn start(
        host: &mut dyn Host,
        settings: Settings,
        account: Account,
        changes: Changes,
        groups: Groups,
    ) -> Membership {
        let unread = vec![account.keys_topic(), Topic::Inbox(account.identity().user())];
        host.follow(account.keys_topic());
        let shared = Shared {
            settings,
            account,
            changes,
            lookups: Lookups::default(),
            pacing: Pacing::default(),
            offboardings: Offboardings::open(host),
            followings: Followings::open(host),
            stale: unread.clone(),
            unread,
            events: VecDeque::new(),
            next_move_for_welcome: Time::default(),
            first_unsent: None,
        };
        let mut membership = Membership {
            shared,
            groups,
            unsent: Unsent::load_all(host),
            replacements: Replacement::load_all(host),
            ending: ending::Ending::load(host),
            upkeep_at: Time::default(),
            is_connected: false,
            is_dated: false,
            devices_at: None,
            agreed_unix_s: None,
            reported_standing: DeviceStanding::Linking,
            has_exhausted_recovery_key: false,
            seen_trust_changes: 0,
            was_mail_refused: false,
            introducing: retry::Retry::default(),
            has_majority: false,
            has_own_relays_directory: false,
            is_following_inbox: false,
        };
        membership.reported_standing = membership.standing();
        membership.was_mail_refused = membership.shared.account.may_yet_use_code();
        membership
    }

    fn next_upkeep(&self) -> Time {
        self.shared.account.refill_at().map_or(self.upkeep_at, |at| at.min(self.upkeep_at))
    }

    /// Refills key packages, looks at parked invitations and for unseated keys, and rotates keys that have grown old, a few groups at a time.
    fn upkeep(&mut self, host: &mut dyn Host) {
        const PERIOD: std::time::Duration = std::time::Duration::from_secs(600);
        const ROTATIONS: usize = 16;
        const FIRST_LOOKS: usize = 256;
        let clock = host.clock();
        self.upkeep_at = clock.now + PERIOD;
        self.shared.account.upkeep(host, &mut self.shared.changes);
        self.groups.retry_parked(host);
        self.groups
            .touch_where(Group::has_yet_to_look_for_keys)
            .take(FIRST_LOOKS)
            .for_each(Group::look_for_keys);
        let Some(age) = self.shared.settings.rotate_after else { return };
        for group in self.groups.touch_where(|group| group.is_rotation_due(clock.unix_s, age)).take(ROTATIONS)
        {
            group.rotate_on_schedule(&mut self.shared.with(host));
        }
    }
}

impl Shared {
    /// Whether the device follows its user's mail now, and has read all that a majority held when it began to.
    fn is_mail_fresh(&self, host: &dyn Host) -> bool {
        host.relay().is_some() && self.stale.is_empty()
    }

    fn with<'a>(&'a mut self, host: &'a mut dyn Host) -> Context<'a> {
        let is_mail_fresh = self.is_mail_fresh(host);
        let Shared {
            settings,
            account,
            changes,
            lookups,
            pacing,
            offboardings,
            followings,
            unread,
            events,
            next_move_for_welcome,
            first_unsent,
            ..
        } = self;
        Context {
            is_mail_read: unread.is_empty(),
            is_mail_fresh,
            first_unsent: *first_unsent,
            host,
            settings,
            account,
            changes,
            lookups,
            pacing,
            offboardings,
            followings,
            events,
            next_move_for_welcome,
        }
    }
}
