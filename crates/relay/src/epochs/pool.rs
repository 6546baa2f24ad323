//! Intents that wait for a commit. Every relay has them all, and gives them only to a committer.

use std::collections::BTreeMap;
use std::time::Duration;

use tessellate_group::{INTENT_WINDOW_EPOCHS, Intent, IntentId, Progress};
use tessellate_storage::Store;
use tessellate_wire::log::Records;
use tessellate_wire::record::{Authored, Record};
use tessellate_wire::{DeviceId, GroupId, Refusal, Set, Time};

use super::busy::Group;
use super::{Caller, Host, rows};

/// What devices may fill. Peers may add as much again, since each admits on its own.
const MAX_POOL_BYTES: usize = 16 << 20;
/// A device's share, so that one member cannot keep out the intent that removes it.
const MAX_AUTHOR_BYTES: usize = MAX_POOL_BYTES / 2;
/// Intents that name an epoch unknown here may never become valid, so they get only a little room.
const MAX_EARLY_BYTES: usize = 1 << 20;
const PROMPT_BYTES: usize = 512 * 1024;
/// An intent this old, that so many epochs have passed over, is being censored.
const OVERDUE_AFTER: Duration = Duration::from_secs(2);
const OVERDUE_EPOCHS: u32 = 4;
const RETRY_MS: u32 = 250;

#[derive(Default)]
pub struct Pool {
    /// In order of arrival.
    entries: BTreeMap<u64, Entry>,
    ids: Set<IntentId>,
    bytes: usize,
    author_bytes: BTreeMap<DeviceId, usize>,
    /// Checked on admission and about to be stored, so that its signature is checked only once.
    admitted: Option<Intent>,
}

struct Entry {
    intent: Intent,
    since: Time,
    epochs_missed: u32,
    is_prompted: bool,
}

impl Pool {
    pub fn load(store: &dyn Store, group: GroupId, now: Time) -> Pool {
        let mut pool = Pool::default();
        for (place, record) in rows::INTENTS.of_group(store, group) {
            pool.insert(place, Intent::parse(group, &record).expect("it parsed before it was stored"), now);
        }
        pool
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// The intents that can be committed in `slot`, oldest first, each with when it came.
    pub fn waiting(&self, slot: u64) -> impl Iterator<Item = (&Intent, Time)> {
        let entries = self.entries.values().filter(move |entry| entry.intent.epoch() < slot);
        entries.map(|entry| (&entry.intent, entry.since))
    }

    pub fn forget_prompts(&mut self) {
        self.entries.values_mut().for_each(|entry| entry.is_prompted = false);
    }

    pub fn unprompted(&self, slot: u64) -> impl Iterator<Item = &Intent> {
        let intents = self.entries.values().filter(|entry| !entry.is_prompted).map(|entry| &entry.intent);
        intents.filter(move |intent| intent.epoch() < slot)
    }

    /// One prompt's worth of the intents that the committer has not been given.
    pub fn take_unprompted(&mut self, slot: u64) -> Records {
        let mut buffer = Vec::new();
        for entry in
            self.entries.values_mut().filter(|entry| !entry.is_prompted && entry.intent.epoch() < slot)
        {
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

    fn insert(&mut self, place: u64, intent: Intent, now: Time) {
        self.ids.insert(intent.id());
        self.bytes += intent.record().len();
        *self.author_bytes.entry(intent.author()).or_default() += intent.record().len();
        self.entries.insert(place, Entry { intent, since: now, epochs_missed: 0, is_prompted: false });
    }
}

impl<H: Host> Group<'_, H> {
    pub fn admit_intent(&mut self, caller: Caller, record: &Authored) -> Result<(), Refusal> {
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
        if roster.is_deleted() || !roster.admits(&intent) {
            self.probe();
            return Err(Refusal::NotMember { epoch: self.newest() });
        }
        let pool = &self.pool;
        let is_full = pool.bytes >= MAX_POOL_BYTES
            || pool.author_bytes.get(&intent.author()) >= Some(&MAX_AUTHOR_BYTES);
        if is_full && !pool.ids.contains(&intent.id()) {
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
        if !self.may_be_decided(&intent) {
            return;
        }
        let place = self.pool.entries.last_key_value().map_or(0, |(last, _)| last + 1);
        if self.pool.is_empty() {
            rows::ATTENTION.put(self.host.store(), self.id, &(), &());
        }
        rows::INTENTS.put(self.host.store(), self.id, &intent.id(), &(place, intent.record().clone()));
        self.busy.pool.insert(place, intent, self.now);
    }

    /// Drops what the newest epoch has decided or let expire.
    pub fn review_pool(&mut self) {
        let pool = std::mem::take(&mut self.pool);
        let had_intents = !pool.is_empty();
        for (place, entry) in pool.entries {
            if !self.may_be_decided(&entry.intent) {
                rows::INTENTS.delete(self.host.store(), self.id, &entry.intent.id());
                self.note_decided(entry.intent.author());
                continue;
            }
            let was_waiting = entry.intent.epoch().saturating_add(1) < self.slot();
            self.pool.insert(place, entry.intent, entry.since);
            let kept = self.pool.entries.get_mut(&place).expect("just inserted");
            kept.is_prompted = entry.is_prompted;
            kept.epochs_missed = entry.epochs_missed + u32::from(was_waiting);
        }
        if had_intents && self.pool.is_empty() && !self.is_forked {
            rows::ATTENTION.delete(self.host.store(), self.id, &());
        }
    }

    fn may_be_decided(&mut self, intent: &Intent) -> bool {
        self.roster().is_none_or(|roster| {
            !roster.is_deleted() && matches!(roster.progress(intent), Progress::Waiting | Progress::Early)
        })
    }

    fn room_for_early(&self) -> usize {
        let waiting = self.pool.waiting(self.slot()).map(|(intent, _)| intent.record().len());
        waiting.sum::<usize>() + MAX_EARLY_BYTES
    }
}
