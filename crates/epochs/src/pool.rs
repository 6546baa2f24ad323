//! Intents that wait for a commit. Every relay has them all, and gives them only to a committer.
//!
//! One whose payer has spent its allowance of changes is *held*: no committer hears of it until its time comes.

use std::collections::BTreeMap;
use std::time::Duration;

use tessellate_group::{Action, INTENT_WINDOW_EPOCHS, Intent, IntentId, Payer, Progress, Roster};
use tessellate_storage::Store;
use tessellate_wire::log::Records;
use tessellate_wire::record::{Authored, Record};
use tessellate_wire::{GroupId, Refusal, Set, Time};

use super::busy::Group;
use super::timers::OVERDUE_AFTER;
use super::{Caller, Host, rows};

/// What devices may fill. Peers may add as much again, since each admits on its own.
const MAX_POOL_BYTES: usize = 16 << 20;
/// Each payer has a share, so that no member can keep out the intent that removes it.
const BULK_SHARE: Size = Size { intents: usize::MAX, bytes: MAX_POOL_BYTES / 2 };
const MEMBER_SHARE: Size = Size { intents: 64, bytes: 128 << 10 };
/// What a device may still ask to have removed when its user's share is full.
const REMOVALS_PAST_SHARE: usize = 4;
/// And how many devices that the user's recovery key has started may still ask for their seats.
const RECOVERIES_PAST_SHARE: usize = 4;
/// Of one device. It asks anew when it has no answer.
const JOINS_IN_BULK: usize = 4;
/// A committer's date may be this far behind the relay's.
const DATE_MARGIN_S: u64 = 2;
/// Intents that name an epoch unknown here may never become valid, so they get only a little room.
const MAX_EARLY_BYTES: usize = 1 << 20;
const PROMPT_BYTES: usize = 512 * 1024;
const OVERDUE_EPOCHS: u32 = 4;
const RETRY_MS: u32 = 250;

#[derive(Default)]
pub struct Pool {
    /// In order of arrival.
    entries: BTreeMap<u64, Entry>,
    ids: Set<IntentId>,
    bytes: usize,
    shares: BTreeMap<Payer, Size>,
    /// When to look again at what must be held.
    holds_end: Option<Time>,
    /// Checked on admission and about to be stored, so that its signature is checked only once.
    admitted: Option<Intent>,
}

#[derive(Clone, Copy, Default)]
struct Size {
    intents: usize,
    bytes: usize,
}

struct Entry {
    intent: Intent,
    /// `None` until a roster has been consulted.
    payer: Option<Payer>,
    is_held: bool,
    /// When it came, or its hold ended. Unlike `since`, it stays when a committer is replaced.
    ready_at: Time,
    since: Time,
    epochs_missed: u32,
    is_prompted: bool,
}

impl Entry {
    fn new(intent: Intent, since: Time) -> Entry {
        Entry {
            intent,
            payer: None,
            is_held: false,
            ready_at: since,
            since,
            epochs_missed: 0,
            is_prompted: false,
        }
    }

    fn can_be_in(&self, slot: u64) -> bool {
        !self.is_held && self.intent.epoch() < slot
    }
}

impl Pool {
    pub fn load(store: &dyn Store, group: GroupId, now: Time) -> Pool {
        let mut pool = Pool::default();
        for (place, record) in rows::INTENTS.of_group(store, group) {
            let intent = Intent::parse(group, &record).expect("it parsed before it was stored");
            pool.insert(place, Entry::new(intent, now));
            pool.holds_end = Some(now);
        }
        pool
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn has_admitted_new(&self) -> bool {
        self.admitted.as_ref().is_some_and(|intent| !self.ids.contains(&intent.id()))
    }

    /// The intents that can be committed in `slot`, oldest first, each with when it came.
    pub fn waiting(&self, slot: u64) -> impl Iterator<Item = (&Intent, Time)> {
        let entries = self.entries.values().filter(move |entry| entry.can_be_in(slot));
        entries.map(|entry| (&entry.intent, entry.since))
    }

    pub fn forget_prompts(&mut self) {
        self.entries.values_mut().for_each(|entry| entry.is_prompted = false);
    }

    pub fn unprompted(&self, slot: u64) -> impl Iterator<Item = &Intent> {
        let entries = self.entries.values().filter(move |entry| !entry.is_prompted && entry.can_be_in(slot));
        entries.map(|entry| &entry.intent)
    }

    /// One prompt's worth of the intents that the committer has not been given.
    pub fn take_unprompted(&mut self, slot: u64) -> Records {
        let mut buffer = Vec::new();
        for entry in self.entries.values_mut().filter(|entry| !entry.is_prompted && entry.can_be_in(slot)) {
            if buffer.len() >= PROMPT_BYTES {
                break;
            }
            entry.is_prompted = true;
            Records::push(&mut buffer, entry.intent.record());
        }
        Records(buffer.into())
    }

    /// Whether the committer keeps passing over an intent. The count then starts again for the next one.
    pub fn take_overdue(&mut self, now: Time) -> bool {
        let is_overdue =
            |entry: &Entry| entry.epochs_missed >= OVERDUE_EPOCHS && now - entry.since >= OVERDUE_AFTER;
        let found = self.entries.values().any(is_overdue);
        if found {
            self.entries.values_mut().for_each(|entry| (entry.epochs_missed, entry.since) = (0, now));
        }
        found
    }

    fn insert(&mut self, place: u64, entry: Entry) {
        let bytes = entry.intent.record().len();
        self.ids.insert(entry.intent.id());
        self.bytes += bytes;
        if let Some(share) = entry.payer.map(|payer| self.shares.entry(payer).or_default()) {
            *share = Size { intents: share.intents + 1, bytes: share.bytes + bytes };
        }
        self.entries.insert(place, entry);
    }

    fn has_room_for(&self, caller: Caller, intent: &Intent, roster: &Roster) -> bool {
        let payer = roster.payer(intent);
        let used = self.shares.get(&payer).copied().unwrap_or_default();
        let of_author = || self.entries.values().filter(|entry| entry.intent.author() == intent.author());
        // All who hold a link have one share, and any of them can make up authors. Each needs a session for the bulk.
        let is_join = matches!(intent.action(), Action::Join { .. } | Action::JoinPardoned { .. });
        let is_crowding =
            is_join && (intent.author() != caller.device || of_author().count() >= JOINS_IN_BULK);
        let share = if payer.asks_in_bulk && !is_crowding { BULK_SHARE } else { MEMBER_SHARE };
        let is_recovery = |intent: &Intent| roster.seats_recovered_device(payer, intent);
        let recoveries =
            self.entries.values().filter(|entry| entry.payer == Some(payer) && is_recovery(&entry.intent));
        self.bytes < MAX_POOL_BYTES && used.intents < share.intents && used.bytes < share.bytes
            || roster.frees_a_seat(intent) && of_author().count() < REMOVALS_PAST_SHARE
            || is_recovery(intent) && recoveries.count() < RECOVERIES_PAST_SHARE
    }
}

impl<H: Host> Group<'_, H> {
    pub fn admit_intent(&mut self, caller: Caller, record: &Authored) -> Result<(), Refusal> {
        self.pool.admitted = None;
        let intent =
            Intent::from_authored(self.id, record).map_err(|error| Refusal::Malformed(error.to_string()))?;
        let Some(roster) = self.roster().filter(|roster| intent.epoch() <= roster.epoch()) else {
            self.probe();
            return Err(Refusal::Later { retry_ms: RETRY_MS });
        };
        let is_seated = !roster.is_deleted() && roster.seat(caller.device).is_some();
        if is_seated && roster.progress(&intent) != Progress::Waiting {
            // A resend that crossed the outcome.
            return Ok(());
        }
        // Only relays bring a revocation from outside, so that nobody can keep theirs waiting behind false ones.
        let is_from_outside =
            matches!(intent.action(), Action::Revoke(_)) && roster.seat(intent.author()).is_none();
        if is_from_outside || !roster.admits(&intent) {
            self.probe();
            return Err(Refusal::NotMember { epoch: self.newest() });
        }
        if !self.pool.ids.contains(&intent.id()) && !self.pool.has_room_for(caller, &intent, &roster) {
            return Err(Refusal::TooFast { retry_ms: RETRY_MS });
        }
        self.note_submission(caller);
        self.pool.admitted = Some(intent);
        Ok(())
    }

    pub fn handle_intent(&mut self, record: &Authored) {
        let is_expired = record.header.epoch.saturating_add(INTENT_WINDOW_EPOCHS + 1) < self.slot();
        let room = if record.header.epoch < self.slot() { 2 * MAX_POOL_BYTES } else { self.room_for_early() };
        if is_expired
            || self.pool.bytes >= room
            || self.pool.ids.contains(&IntentId::of(&record.header, record.body))
        {
            return;
        }
        let is_same = |intent: &Intent| {
            Record::parse(intent.record()).is_ok_and(|held| held == Record::Authored(record.clone()))
        };
        let admitted = self.pool.admitted.take().filter(is_same);
        let Ok(intent) = admitted.map_or_else(|| Intent::from_authored(self.id, record), Ok) else { return };
        let mut entry = Entry::new(intent, self.now);
        if !self.assess(&mut entry) {
            return;
        }
        let intent = &entry.intent;
        let place = self.pool.entries.last_key_value().map_or(0, |(last, _)| last + 1);
        if self.pool.is_empty() {
            rows::ATTENTION.put(self.host.store(), self.id, &(), &());
        }
        rows::INTENTS.put(self.host.store(), self.id, &intent.id(), &(place, intent.record().clone()));
        self.busy.pool.insert(place, entry);
    }

    /// Drops what the newest epoch has decided or let expire.
    pub fn review_pool(&mut self) {
        let decided_slot = self.slot().saturating_sub(1);
        let missed = self.pool.entries.values_mut().filter(|entry| entry.can_be_in(decided_slot));
        missed.for_each(|entry| entry.epochs_missed += 1);
        self.assess_all();
    }

    /// Lets go of the held intents whose time has come.
    pub fn tend_holds(&mut self) {
        if self.pool.holds_end.is_some_and(|at| at <= self.now) {
            let waiting = self.pool.waiting(self.slot()).count();
            self.assess_all();
            if self.pool.waiting(self.slot()).count() > waiting {
                self.handle_wanted();
            }
        }
        self.pool.holds_end.into_iter().for_each(|at| self.wake_by(at));
    }

    fn assess_all(&mut self) {
        let pool = std::mem::take(&mut self.pool);
        let had_intents = !pool.is_empty();
        for (place, mut entry) in pool.entries {
            self.renew_if_carried(place, &mut entry);
            if !self.assess(&mut entry) {
                rows::INTENTS.delete(self.host.store(), self.id, &entry.intent.id());
                self.time_to_commit.record(self.now - entry.ready_at);
                self.note_decided(entry.intent.author());
                continue;
            }
            self.pool.insert(place, entry);
        }
        if had_intents && self.pool.is_empty() && !self.is_forked {
            rows::ATTENTION.delete(self.host.store(), self.id, &());
        }
    }

    /// A carried revocation has no author to sign it again. A thief who is alone in the group could outlast it.
    fn renew_if_carried(&mut self, place: u64, entry: &mut Entry) {
        if let Some((revocation, roster)) = entry.intent.carried().zip(self.roster())
            && roster.progress(&entry.intent) == Progress::Expired
            && let Some(renewed) = roster.carry(revocation).filter(|new| !self.pool.ids.contains(&new.id()))
        {
            rows::INTENTS.delete(self.host.store(), self.id, &entry.intent.id());
            rows::INTENTS.put(self.host.store(), self.id, &renewed.id(), &(place, renewed.record().clone()));
            (entry.intent, entry.is_prompted) = (renewed, false);
        }
    }

    /// Finds who pays for the intent and whether it is held. Returns whether it is worth keeping.
    fn assess(&mut self, entry: &mut Entry) -> bool {
        let Some(roster) = self.roster() else { return true };
        match roster.progress(&entry.intent) {
            Progress::Waiting if !roster.is_deleted() && !roster.is_outdated_rejoin(&entry.intent) => {}
            progress => return progress == Progress::Early && !roster.is_deleted(),
        }
        let (payer, unix_s) = (roster.payer(&entry.intent), self.host.clock().unix_s);
        let wait_s = roster.wait_s(payer, &entry.intent, unix_s.saturating_sub(DATE_MARGIN_S));
        entry.payer = Some(payer);
        if std::mem::replace(&mut entry.is_held, wait_s > 0) || entry.is_held {
            (entry.since, entry.epochs_missed, entry.is_prompted) = (self.now, 0, false);
            entry.ready_at = self.now;
        }
        if entry.is_held {
            let end = self.now + Duration::from_secs(wait_s);
            self.pool.holds_end = self.pool.holds_end.into_iter().chain([end]).min();
        }
        // What a removed member has left behind would otherwise go on making epochs.
        !entry.is_held || roster.admits(&entry.intent)
    }

    fn room_for_early(&self) -> usize {
        let timely = self.pool.entries.values().filter(|entry| entry.intent.epoch() < self.slot());
        timely.map(|entry| entry.intent.record().len()).sum::<usize>() + MAX_EARLY_BYTES
    }
}
