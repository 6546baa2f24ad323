//! Storing what peers send, in batches and in answer to pulls.

use std::collections::BTreeSet;

use tessellate_storage::Store;
use tessellate_wire::limits::MAX_BATCH_RECORDS;
use tessellate_wire::log::{Head, LogId, Run};
use tessellate_wire::peer::{BatchEntry, Instalment};
use tessellate_wire::record::Record;
use tessellate_wire::repair::{Holding, TopicPage};
use tessellate_wire::{NodeId, Set, Topic, outline};

use super::absorb::Absorbed;
use super::copies::{Copy, Kept, Place, Waiting};
use super::forwards::Whole;
use super::parked::{Need, Slot};
use super::rereading::Rereading;
use crate::owner::Owner;
use crate::owner::lookahead::Coming;
use crate::owner::repair::pulls::{self, Answer};
use crate::scheduler::{Class, LOOKUP_BYTES};

impl<S: Store> Owner<S> {
    pub(in crate::owner) fn handle_instalment(&mut self, from: NodeId, mut instalment: Instalment) {
        let now = self.shared.cx.now();
        let whole = if instalment.seal.is_some() {
            let fresh = instalment.entries.iter().filter(|entry| entry.run.log.relay == from.relay);
            fresh.for_each(|entry| self.shared.audiences.note_unforwarded(&entry.topic, now));
            self.forwards.add_rest(from, instalment, now)
        } else if let (&[place], 1) = (&instalment.forwarded[..], instalment.entries.len()) {
            let entry = instalment.entries.remove(0);
            let is_held = self.store_forward(from, &entry);
            self.forwards.add_forward((from, instalment.batch), place, (entry, is_held), now)
        } else {
            None
        };
        whole.into_iter().for_each(|whole| self.handle_batch(from, whole));
    }

    /// Returns whether it is stored. One that would have to wait for anything is tried again with its batch.
    fn store_forward(&mut self, from: NodeId, BatchEntry { topic, run, revoked, .. }: &BatchEntry) -> bool {
        let Topic::Board(board) = *topic else { return false };
        let digests = Record::digests_in(topic, run.records.iter().take(MAX_BATCH_RECORDS + 1));
        let is_sound = self.shared.cx.owns(topic.shard())
            && run.log.relay == from.relay
            && (1..=MAX_BATCH_RECORDS).contains(&digests.len())
            && run.records.is_well_formed();
        let is_held = is_sound
            && self.shared.confirm_viewers(from.relay, board, true)
            && !self.reserve.is_reached()
            && !self.shared.awaits_revocation(from, topic, *revoked)
            && self.absorb(topic, run, &digests, run.after.followed_by(&digests)) == Absorbed::Held;
        if is_held {
            self.retry_parked(*topic);
        }
        is_held
    }

    fn handle_batch(&mut self, from: NodeId, Whole { batch, held }: Whole) {
        let Some((mut copy, places)) = Copy::of(&mut self.shared.cx, from, &batch) else { return };
        if !copy.is_spared {
            self.pledges.begin(&self.shared.cx, &mut self.shared.store, &batch, copy.digests());
        }
        // A resent batch starts afresh, since the same records may now sit at other positions.
        self.copies.forget(&mut self.shared, &copy.id());
        let lookahead = self.shared.look_ahead(batch.entries.iter().map(|entry| (entry.topic, Coming::Copy)));
        let mut rereading = Rereading::default();
        for (index, (entry, mut place)) in batch.entries.iter().zip(places).enumerate() {
            self.shared.step_to(&lookahead, index);
            place.is_held = held.binary_search(&index).is_ok();
            let copied = self.shared.cx.counters.records_copied;
            let need = self.try_cover(&mut copy, entry, &mut place, &mut rereading);
            if self.shared.cx.counters.records_copied > copied {
                self.retry_parked(entry.topic);
            }
            if let Some(need) = need {
                copy.put_off(Waiting { entry: entry.clone(), place, need });
            }
        }
        if copy.is_spared && copy.is_plain() {
            let shard = batch.entries[0].topic.shard();
            return copy.announce(&mut self.shared, &mut self.pledges, shard);
        }
        // Only a receipt can say that it covers a part.
        if std::mem::take(&mut copy.is_spared) {
            if !batch.taken.is_valid(&self.shared.cx.federation) {
                return;
            }
            self.pledges.begin(&self.shared.cx, &mut self.shared.store, &batch, copy.digests());
        }
        match self.copies.keep(&mut self.shared, &mut self.pledges, copy, &batch.entries) {
            Kept::No(missing) => missing.into_iter().for_each(|holding| self.want_now(from, holding)),
            // Its own later entries may have set free what its earlier ones wait for.
            Kept::Parked(topics) => {
                BTreeSet::from_iter(topics).into_iter().for_each(|topic| self.retry_parked(topic))
            }
        }
    }

    pub(in crate::owner) fn handle_pulled(&mut self, from: NodeId, id: u64, pages: Vec<TopicPage>) {
        let Some(pages) = self.pulls.unless_early(from, id, pages) else { return };
        let Some(mut answer) = self.pulls.open_answer(&self.shared.cx, from, id) else {
            self.shared.handle_supplied(from, id, &pages);
            self.resume_reads();
            return self.note_surveyed(from, id, &pages);
        };
        self.date_pulled(from, |owner| {
            pages.into_iter().for_each(|page| owner.take_page(from, &mut answer, page))
        });
        if self.pulls.close_answer(&mut self.shared, answer) {
            self.follower.follow_feeds(&mut self.shared, &self.pulls);
        }
    }

    /// Those that one lost packet has held up would together make a long turn.
    pub(in crate::owner) fn store_early_answer(&mut self) {
        self.pulls.take_early().into_iter().for_each(|(from, id, pages)| self.handle_pulled(from, id, pages));
    }

    /// A head whose hash is zero claims only its position.
    pub(in crate::owner) fn want_now(&mut self, peer: NodeId, mut holding: Holding) {
        self.shared.shorten_claim(&mut holding);
        if pulls::asks_for_epochs(&mut self.shared, peer, &holding) {
            self.act_on_epochs();
        }
        if pulls::is_worth_pulling(&mut self.shared, peer, &holding)
            && !self.reserve.turns_away(&mut self.shared, peer.relay, holding.topic, &holding.heads)
        {
            self.pulls.want_now(peer, holding);
        }
    }

    /// Call after the topic has grown.
    pub(in crate::owner) fn retry_parked(&mut self, topic: Topic) {
        while let state = self.shared.topic(&topic)
            && !state.parked.is_empty()
        {
            let length = state.length();
            state.parked.take_ready(&state.logs).into_iter().for_each(|slot| _ = self.retry(slot));
            if self.shared.topic(&topic).length() == length {
                return;
            }
        }
    }

    pub(in crate::owner) fn retry_revoked(&mut self) {
        while let Some(group) = self.copies.poll_revoked() {
            for slot in self.shared.topic(&Topic::of_group(group)).parked.take_awaiting_revocation() {
                let Some(topic) = self.retry(slot) else { continue };
                self.retry_parked(topic);
                // No pull was made for it so far, since the answer would have had to wait as well.
                self.copies.pull_later(slot.batch, self.shared.cx.now());
            }
        }
    }

    /// Returns the entry's topic, if it was still waiting.
    fn retry(&mut self, slot: Slot) -> Option<Topic> {
        let (mut copy, Waiting { entry, mut place, .. }) = self.copies.lend(slot)?;
        let (topic, need) =
            (entry.topic, self.try_cover(&mut copy, &entry, &mut place, &mut Rereading::default()));
        self.copies.give_back(&mut self.shared, slot, copy, need.map(|need| Waiting { entry, place, need }));
        Some(topic)
    }

    /// Viewers get a run as soon as it continues its log. Returns what a receipt for it has to wait for.
    fn try_cover(
        &mut self,
        copy: &mut Copy,
        entry: &BatchEntry,
        place: &mut Place,
        rereading: &mut Rereading,
    ) -> Option<Need> {
        let BatchEntry { topic, run, revoked, builds_on } = entry;
        if !self.shared.cx.owns(topic.shard()) {
            copy.leave_out(place);
            return None;
        }
        if !place.is_held {
            let is_origins = run.log.relay == copy.origin().relay && !copy.is_outline;
            let has_headers = copy.is_outline && matches!(topic, Topic::Board(_));
            let absorbed = if self.reserve.turns_away(
                &mut self.shared,
                copy.origin().relay,
                *topic,
                &[(run.log, place.end)],
            ) {
                Absorbed::Unverifiable
            } else if self.shared.awaits_revocation(copy.origin(), topic, *revoked) {
                return Some(Need::Revocation);
            } else if is_origins {
                self.reserve.charge(copy.origin().relay, run);
                self.absorb(topic, run, copy.digests_at(place), place.end)
            } else if has_headers && self.holds_outlined(topic, run, place.end, rereading) {
                Absorbed::Held
            } else {
                match self.look_for(topic, run.log, place.end) {
                    Absorbed::Held if has_headers => Absorbed::Unverifiable,
                    found => found,
                }
            };
            match absorbed {
                Absorbed::Held if !self.begins_under_cut(topic, run) => place.is_held = true,
                Absorbed::Gap if is_origins => return Some(Need::Position(run.log, run.after.position)),
                Absorbed::Gap => return Some(Need::Position(run.log, place.end.position)),
                Absorbed::Held | Absorbed::Unverifiable => {
                    copy.leave_out(place);
                    return None;
                }
            }
        }
        if self.shared.is_overlong(topic, builds_on.len()) {
            copy.leave_out(place);
            return None;
        }
        copy.cover(&mut self.shared, entry, place)
    }

    /// The log's hash vouches only for the digests. False headers would get a removed writer's edit a receipt.
    fn holds_outlined(&mut self, topic: &Topic, run: &Run, end: Head, rereading: &mut Rereading) -> bool {
        let kin = self.shared.topic(topic).kin(run.log).filter(|span| span.head.position >= end.position);
        let logs: Vec<LogId> = kin.map(|span| span.log).collect();
        let head_in = |log| {
            (run.after.position..).zip(run.records.iter()).try_fold(run.after, |_, (position, given)| {
                let stored = rereading.record(&self.shared.store, topic, log, position)?;
                let record = stored.records.iter().next()?;
                let digest = Record::digest(topic, record);
                (outline::of(record, &digest) == given).then(|| stored.after.next(&digest))
            })
        };
        let is_held = logs.into_iter().map(head_in).any(|head| head == Some(end));
        self.shared
            .cx
            .scheduler
            .charge(Class::Copies, 2 * LOOKUP_BYTES * std::mem::take(&mut rereading.reads));
        is_held
    }

    fn take_page(&mut self, from: NodeId, answer: &mut Answer, mut page: TopicPage) {
        let topic = page.holding.topic;
        let Some(had) = answer.take_had(&topic).filter(|_| self.shared.cx.owns(topic.shard())) else {
            return;
        };
        if !page.runs.is_empty()
            && self.reserve.turns_away(&mut self.shared, from.relay, topic, &page.holding.heads)
        {
            // Its claim goes back to the backlog, which skips it.
            return;
        }
        let mut out_of_reach = Set::default();
        if matches!(topic, Topic::Intents(_)) {
            // Nothing is left of a story that is cut whole, and no cut names one that was kept as a branch.
            let heads: Set<_> = page.holding.heads.iter().collect();
            out_of_reach.extend(page.trimmed.iter().filter(|base| heads.contains(base)).map(|(log, _)| *log));
        }
        self.shared.shorten(&topic, &mut page.trimmed);
        self.shared.shorten(&topic, &mut page.runs);
        page.runs.retain_mut(|run| answer.admit(&mut run.records));
        page.runs.iter().for_each(|run| self.reserve.charge(from.relay, run));
        if self.shared.awaits_revocation(from, &topic, page.revoked) {
            return self.pulls.await_epoch(answer, topic, page.revoked.epoch(), self.shared.cx.now());
        }
        let (length, copied) = (self.shared.topic(&topic).length(), self.shared.cx.counters.records_copied);
        let refusals = self.new_logs.refusals;
        self.adopt_snapshots(topic, from.relay, &page);
        self.inherit_objects(from, &page);
        let unreachable = page.runs.iter().filter(|run| !self.absorb_pulled(from.relay, &page, run, &had));
        out_of_reach.extend(unreachable.map(|run| run.log));
        self.shared.cx.counters.records_repaired += self.shared.cx.counters.records_copied - copied;
        self.shared.shorten_claim(&mut page.holding);
        out_of_reach.extend(self.shared.note_startless(from.relay, &page));
        let mut holding = page.holding;
        let is_paused = self.new_logs.refusals > refusals;
        holding.heads.retain(|(log, _)| is_paused || !out_of_reach.contains(log));
        self.retry_parked(topic);
        let has_grown = self.shared.topic(&topic).length() != length;
        answer.note_page(holding, has_grown);
        if is_paused && !has_grown {
            self.pulls.put_off(answer, topic, self.shared.cx.now());
        }
    }
}
