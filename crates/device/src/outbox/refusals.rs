//! What to do when a relay turns records away, or the device loses the right to write.

use std::sync::Arc;

use bytes::Bytes;
use tessellate_wire::record::Record;
use tessellate_wire::{BoardId, Refusal, RelaySet, Topic, encode};

use super::entry::Entry;
use super::quota::{carrier_of, removal_in};
use super::{Cargo, Outbox, RefusedEdit};
use crate::board::mark_to_shed;
use crate::context::{Core, Errand, Standing};
use crate::document::Catalogue;
use crate::link::Trouble;
use crate::membership::Status;
use crate::reading::cursor::WITH_ONE_HONEST;
use crate::timers::REFUSAL_STANDS;
use crate::{EditState, Event, Store, blob};

/// Refusals in a row after which another relay is tried.
const PATIENCE: u32 = 6;

impl Outbox {
    pub fn handle_refused<S: Store>(&mut self, core: &mut Core<S>, topic: Topic, refusal: Refusal) {
        if let Topic::Blob(..) = topic {
            // Its part of the window is about to be free.
            core.context.agenda.touch(topic);
        }
        self.queues.entry(topic).and_modify(|queue| queue.assume_delivered(|_, _| false));
        if matches!(refusal, Refusal::Quota(_)) && self.handle_over_quota(core, topic) {
            return self.rewind(topic);
        }
        let Some(queue) = self.queues.get_mut(&topic) else { return };
        // A device that crashed may not know that its blob was saved, and since replaced by a snapshot or removed.
        // One relay could say so to lose it, so a second is asked.
        if let (Refusal::Gone, Topic::Blob(..), Some(relay)) = (&refusal, topic, core.context.link.relay()) {
            queue.freed_at.insert(relay);
            if queue.freed_at.len() >= WITH_ONE_HONEST {
                core.context.carrier.withdraw(topic);
                return queue.remove(&mut core.context, &mut self.awaited, |_| true);
            }
            core.context.report(Trouble::Stuck);
        }
        let own_epoch = topic.group().and_then(|group| core.epoch(group));
        let is_lasting = match refusal {
            Refusal::NotMember { epoch } => epoch.is_some() && epoch >= own_epoch,
            Refusal::ReadOnly { epoch } => Some(epoch) >= own_epoch,
            Refusal::BadCredential if core.membership.is_revoked() => true,
            // A member is about to learn of it from an epoch.
            Refusal::Purged { .. } if own_epoch.is_some() => false,
            Refusal::Gone if !matches!(topic, Topic::Keys(_) | Topic::Inbox(_)) => false,
            // Otherwise one relay could stop any record, such as a revocation, by saying that it has no quota.
            Refusal::Malformed(_)
            | Refusal::TooLarge { .. }
            | Refusal::Quota(_)
            | Refusal::BadCredential
            | Refusal::Gone
            | Refusal::Purged { .. } => {
                if queue.refused_at.is_empty() || core.context.now() - queue.refused_since > REFUSAL_STANDS {
                    (queue.refused_at, queue.refused_since) = (RelaySet::default(), core.context.now());
                }
                core.context.link.relay().into_iter().for_each(|relay| _ = queue.refused_at.insert(relay));
                let is_seconded = queue.refused_at.len() >= WITH_ONE_HONEST;
                if !is_seconded && queue.first_unsaved().is_some() {
                    core.context.report(Trouble::Stuck);
                }
                is_seconded
            }
            _ => false,
        };
        // Relays take a proof from anyone, so such a refusal was of something else.
        let is_about_access = matches!(refusal, Refusal::NotMember { .. } | Refusal::ReadOnly { .. });
        // An own blob is of use only whole.
        let may_drop = is_lasting && !queue.entries.back().is_some_and(Entry::is_chunk);
        let culprit = queue
            .first_unsaved()
            .filter(|entry| may_drop && entry.is_verbatim() && !(entry.is_proof() && is_about_access));
        if let Some((row, digest)) =
            culprit.and_then(|entry| Some((entry.rows.start, entry.parcel.as_ref()?.digest)))
        {
            if std::mem::replace(&mut queue.is_careful, true) {
                queue.refused_at = RelaySet::default();
                queue.remove(&mut core.context, &mut self.awaited, |entry| {
                    entry.rows.start == row || entry.has_receipts && entry.is_verbatim()
                });
                if !matches!(topic, Topic::Board(_)) {
                    core.membership.handle_posted(&mut core.context, topic, digest, Err(refusal));
                }
            }
        } else {
            queue.paused_until = match refusal == Refusal::DiskFull || is_lasting && !is_about_access {
                true => core.context.retry_time(Some(&refusal), queue.failures),
                false => queue.put_off.add(&mut core.context, &refusal, queue.failures),
            };
            queue.failures +=
                u32::from(!matches!(refusal, Refusal::TooFast { .. }) && queue.failures < PATIENCE);
            if refusal == Refusal::DiskFull {
                core.context.report(Trouble::Full);
            } else if queue.failures == PATIENCE && !is_lasting {
                core.context.report(Trouble::Stuck);
            }
            if let Topic::Board(board) | Topic::Blob(board, _) = topic
                && !is_about_access
            {
                core.context.emit(Event::Throttled { board, refusal });
            }
        }
        queue.rewind();
    }

    /// Nothing more is sent to a topic of a purged board.
    pub fn end_purged<S: Store>(&mut self, core: &mut Core<S>, topic: Topic, board: BoardId) {
        if self.has_entries(topic) {
            core.context.carrier.withdraw(topic);
            self.give_up_writing(core, topic, board);
        }
        self.tidy(core, topic, false);
    }

    /// Unsaved edits and attachments are set aside, and saved edits are proved to the other members.
    pub fn give_up_writing<S: Store>(&mut self, core: &mut Core<S>, topic: Topic, board: BoardId) {
        // The device may have started from a Welcome that is older than its promotion.
        if core.standing_on(board) == Standing::Reader && core.membership.is_offered_epochs(board.group) {
            return;
        }
        if topic == Topic::Board(board) && self.own_edits(board).any(|(.., is_saved)| !is_saved) {
            self.credit_fenced(core, board);
        }
        let Some(queue) = self.queues.get(&topic) else { return };
        let is_purged = core.context.purged.contains(board);
        let is_deleted = is_purged
            || (core.membership.group(board.group))
                .is_some_and(|info| info.status == Status::Deleted && info.kept_until_unix_s.is_none());
        let may_hand_in = core.standing_on(board) == Standing::Reader;
        let may_send = |entry: &Entry| entry.is_proof() || may_hand_in && entry.is_signed_chunk();
        if !is_deleted && queue.entries.iter().all(may_send) {
            return;
        }
        let has_joined = core
            .membership
            .group(board.group)
            .is_some_and(|info| !matches!(info.status, Status::Joining | Status::Creating));
        self.keep_only_chunks(&mut core.context.rows, topic);
        let (context, Some(queue)) = (&mut core.context, self.queues.get_mut(&topic)) else { return };
        let mut cargo: Vec<Cargo> = queue.entries.iter().map(|entry| entry.cargo.clone()).collect();
        let saved = queue.saved;
        let mut proofs: Vec<_> =
            queue.entries.range(..queue.saved).filter_map(|entry| entry.proof.clone()).collect();
        proofs.dedup_by(|one, other| Arc::ptr_eq(one, other));
        queue.remove(context, &mut self.awaited, |entry| is_deleted || !entry.is_proof());
        queue.rewind();
        // Readers may never get the end of this stream, so later edits start another.
        if topic == Topic::Board(board) {
            self.end_stream(board);
        }
        if let Topic::Blob(_, blob) = topic
            && saved < cargo.len()
            && blob::is_own_attachment(&context.rows, topic)
        {
            self.set_upload_aside(context, board, blob, &cargo);
        }
        let (mut refused, mut first_record) = (Vec::new(), None);
        for cargo in cargo.drain(saved..) {
            first_record = first_record.or(cargo.numbers().map(|numbers| numbers.first.sequence));
            let Some((edits, update)) = cargo.edits() else { continue };
            let edit = RefusedEdit {
                stranded: None,
                edits,
                // An attachment is reported by itself, and is noted again if it goes out.
                update: if Catalogue::is_only_adding(update) { Bytes::new() } else { update.clone() },
                release: removal_in(&cargo),
                may_be_saved: has_joined && !is_purged,
                first_record: first_record.take().filter(|_| carrier_of(&cargo).is_none()),
                request: None,
            };
            self.set_edit_aside(&mut context.rows, board, &edit);
            refused.push(edit.update);
            context.errands.push_back(Errand::Taint(board));
            context.emit(Event::Edits { board, edits, state: EditState::Refused });
        }
        if !refused.is_empty() {
            mark_to_shed(&mut context.rows, board, refused.iter().map(|update| &update[..]));
        }
        for proof in proofs.into_iter().filter(|_| !is_deleted) {
            self.push(
                context,
                topic,
                Cargo::Record(encode(&Record::Proof(Arc::unwrap_or_clone(proof))).into()),
            );
        }
        for change in refused.iter().flat_map(|update| Catalogue::in_update(update)) {
            self.set_versions_aside(core, board, change);
        }
    }
}
