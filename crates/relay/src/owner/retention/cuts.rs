//! Dropping the intents that have been decided or have expired.
//!
//! Only a log's own relay may cut it, or a liar could make the others skip what an honest one has yet to write.
//! A cut that comes too soon hides nothing: whoever holds a waiting intent under it takes that into its own log.

use tessellate_storage::{LogSpan, Store};
use tessellate_wire::limits::MAX_RECORD_BYTES;
use tessellate_wire::log::{Head, Heads, LogId, Records, covers_base};
use tessellate_wire::record::{Cut, Record};
use tessellate_wire::{GroupId, RelayId, RelaySigned, Topic, encode};

use super::cut_queue::may_cut;
use crate::owner::Owner;
use crate::owner::rows::Table;
use crate::owner::shared::Shared;
use crate::owner::topics::hash_at;

const MAX_CUTS_FROM_PEER: usize = 64;
const CUTS_PER_TICK: usize = 320;
/// Of one log at a time. The next cut goes further.
const READ_BYTES: usize = 1 << 20;

impl<S: Store> Shared<S> {
    pub(in crate::owner) fn cuts_of(&self, group: GroupId) -> Vec<RelaySigned<Cut>> {
        self.heavy_row(Table::Cuts, group, &group.0)
    }
}

impl<S: Store> Owner<S> {
    pub(in crate::owner) fn tend_cuts(&mut self) {
        self.cuts.take_to_make().into_iter().for_each(|group| self.make_cut(group));
        for _ in 0..CUTS_PER_TICK {
            let Some((group, record)) = self.cuts.take_to_apply() else { break };
            self.apply_cuts(group, &Records::one(&record));
            self.retry_parked(Topic::Intents(group));
        }
    }

    pub(in crate::owner) fn apply_cuts(&mut self, group: GroupId, records: &Records) {
        if self.shared.heavy_reads.are_spent_on(group.0) {
            return;
        }
        let topic = Topic::Intents(group);
        let is_sound = |cut: &RelaySigned<Cut>| {
            cut.statement.group == group
                && cut
                    .statement
                    .bases
                    .iter()
                    .all(|(log, base)| log.relay == cut.relay && !log.is_branch() && base.is_possible())
                && cut.is_valid(&self.shared.cx.federation)
        };
        let mut kept = self.shared.cuts_of(group);
        let (mut new, mut room) = (Vec::new(), MAX_RECORD_BYTES);
        for record in records.iter().take(MAX_CUTS_FROM_PEER) {
            if let Some(left) = room.checked_sub(record.len())
                && let Ok(Record::Cut(cut)) = Record::parse(record)
                && !kept.contains(&cut)
                && is_sound(&cut)
            {
                room = left;
                new.push(cut);
            }
        }
        if new.is_empty() || !self.shared.cx.owns(group.shard()) || self.shared.topic(&topic).is_gone() {
            return;
        }
        // Each base takes a read. Those that find no room are left to their relay's next cut, or to a pull.
        let mut room = self.shared.longest_list(&topic);
        for cut in &new {
            let bases = &cut.statement.bases[..room.min(cut.statement.bases.len())];
            room -= bases.len();
            let skipped = bases.iter().filter(|(log, base)| self.cut_log(group, *log, *base)).count();
            // Nothing here has checked what was skipped, so those who hold it must see the cut.
            if skipped > 0 {
                self.take(topic, Records::one(&encode(&Record::Cut(cut.clone()))), None);
            }
        }
        let mut unjustified = self.shared.topic(&topic).trimmed();
        let mut is_needed = |cut: &RelaySigned<Cut>| {
            unjustified.extract_if(.., |(log, base)| covers_base(&cut.statement.bases, *log, *base)).count()
                > 0
        };
        new.iter().for_each(|cut| _ = is_needed(cut));
        kept.retain(is_needed);
        self.shared.topic(&topic).covered = None;
        Table::Cuts.put(&mut self.shared.store, &group.0, &[new, kept].concat());
    }

    fn make_cut(&mut self, group: GroupId) {
        let topic = Topic::Intents(group);
        let Some(epoch) = self.shared.topic(&topic).epoch().filter(|_| self.shared.cx.owns(group.shard()))
        else {
            return;
        };
        // Peers that have yet to learn the deciding epoch would take the newest intents again.
        let before_epoch = epoch.saturating_sub(self.shared.cx.limits.cut_after_intents / 4);
        let (mut bases, mut has_moved) = (Heads::default(), false);
        for span in self.shared.topic(&topic).logs.clone() {
            if !may_cut(&self.shared.cx, span.log) {
                continue;
            }
            let mut base = span.base;
            let run = self.shared.store.read(&topic, span.log, base.position, READ_BYTES);
            for bytes in run.iter().flat_map(|run| run.records.iter()) {
                if let Ok(Record::Authored(record)) = Record::parse(bytes) {
                    let is_recent = (before_epoch..=epoch).contains(&record.header.epoch);
                    if is_recent
                        || self.shared.with_epochs(|epochs, host| epochs.is_waiting(host, group, &record))
                    {
                        break;
                    }
                    has_moved = true;
                }
                base = base.next(&Record::digest(&topic, bytes));
            }
            bases.extend((base.position > 0).then_some((span.log, base)));
        }
        if has_moved {
            let cut = Record::Cut(self.shared.cx.signer.sign(Cut { group, bases }));
            self.take(topic, Records::one(&encode(&cut)), None);
        }
    }

    /// Returns whether records were skipped that this node never held.
    fn cut_log(&mut self, group: GroupId, log: LogId, base: Head) -> bool {
        let topic = Topic::Intents(group);
        let kin: Vec<LogSpan> = self.shared.topic(&topic).kin(log).copied().collect();
        let mut is_held = false;
        for span in kin {
            let is_story = hash_at(&self.shared.store, &topic, &span, base.position) == Some(base.hash);
            if is_story || span.log == log {
                self.rescue_intents(group, &span, base.position);
            }
            if is_story && span.base != base {
                let (held, dropped) =
                    (span.head.position - span.base.position, base.position - span.base.position);
                let all: u64 = self
                    .shared
                    .topic(&topic)
                    .logs
                    .iter()
                    .map(|span| span.head.position - span.base.position)
                    .sum();
                self.shared.write_off(topic, |bytes| bytes / all.max(held) * dropped);
                self.shared.trim(topic, span.log, base);
            }
            is_held |= is_story;
        }
        let is_behind = !is_held
            && log != self.origin.log()
            && self.shared.topic(&topic).head(log).position < base.position;
        let may_skip = is_behind && self.may_begin_at_cut(topic, log, log.relay);
        if may_skip {
            self.shared.trim(topic, log, base);
            self.feed.note_change(&mut self.shared, &topic);
        }
        may_skip
    }

    /// A cut costs its signer nothing, so the logs that it starts count against the same limit as any others.
    pub(super) fn may_begin_at_cut(&mut self, topic: Topic, log: LogId, teller: RelayId) -> bool {
        self.shared.topic(&topic).span(log).is_some() || self.admits_new_log(topic, log, teller)
    }

    /// Takes the waiting intents before `end` into this node's own log, once each.
    fn rescue_intents(&mut self, group: GroupId, span: &LogSpan, end: u64) {
        let (topic, end) = (Topic::Intents(group), end.min(span.head.position));
        let searched = self.shared.topic(&topic).searched.extract_if(.., |(log, _)| *log == span.log).next();
        let (mut position, mut waiting) =
            (span.base.position.max(searched.map_or(0, |(_, to)| to)), Vec::new());
        self.shared.topic(&topic).searched.push((span.log, position.max(end)));
        while position < end
            && let Some(run) = self.shared.store.read(&topic, span.log, position, READ_BYTES)
        {
            for bytes in run.records.iter().take((end - position) as usize) {
                position += 1;
                if let Ok(Record::Authored(record)) = Record::parse(bytes)
                    && self.shared.with_epochs(|epochs, host| epochs.is_waiting(host, group, &record))
                    && self.shared.topic(&topic).handed_in.insert(Record::digest(&topic, bytes))
                {
                    waiting.push(bytes.to_vec());
                }
            }
        }
        self.take_all(topic, waiting.into_iter().collect(), None);
    }
}
