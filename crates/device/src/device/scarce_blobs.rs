//! Other writers' large edits, from when a board has merged them until a majority of relays hold their blobs.
//!
//! Own edits may build on one. Relays copy its record and its blob apart, so witnesses of the board say nothing of
//! the blob. Own edits therefore wait until two relays have shown that they hold it, or the device has uploaded it.

use rand::RngExt;
use tessellate_wire::device::Request;
use tessellate_wire::ids::MAJORITY;
use tessellate_wire::limits::SAVED_RELAYS;
use tessellate_wire::receipt::Witness;
use tessellate_wire::{BoardId, Map, RelayId, RelaySet, Time, Topic};

use super::Device;
use crate::agenda::doubled;
use crate::blob::{self, Availability};
use crate::context::{Context, Standing};
use crate::membership::Host;
use crate::rows::Table;
use crate::timers::{BLOB_SHOWN_WITHIN, FIRST_RETRY};
use crate::{Document, Store};

/// What has been asked in this session.
#[derive(Default)]
pub(super) struct ScarceBlobs(Map<Topic, Question>);

struct Question {
    nonce: u64,
    repeats: u32,
    ask_at: Time,
    /// When to upload it, whatever has kept witnesses from showing it.
    shown_by: Option<Time>,
    answered: RelaySet,
    holders: RelaySet,
}

impl ScarceBlobs {
    pub fn load<S: Store>(context: &mut Context<S>) -> ScarceBlobs {
        let (mut blobs, keys) = (ScarceBlobs::default(), context.rows.keys(&Table::Scarce.key()));
        keys.iter().filter_map(|key| Topic::from_key(&key[1..])).for_each(|topic| blobs.add(context, topic));
        blobs
    }

    pub fn add<S: Store>(&mut self, context: &mut Context<S>, topic: Topic) {
        let (nonce, (repeats, ask_at, shown_by, answered, holders)) =
            (context.rng.random(), Default::default());
        self.0.entry(topic).or_insert(Question { nonce, repeats, ask_at, shown_by, answered, holders });
        context.agenda.touch(topic);
    }

    pub fn handle_witness<S: Store>(&mut self, context: &mut Context<S>, witness: &Witness) {
        let topic = witness.statement.topic;
        if let Some(question) = self.0.get_mut(&topic).filter(|it| it.nonce == witness.statement.nonce)
            && witness.is_current(context.federation())
        {
            question.answered.insert(witness.relay);
            if blob::has_sources(&context.rows, witness) {
                question.holders.insert(witness.relay);
                topic.board().into_iter().for_each(|board| context.agenda.touch(Topic::Board(board)));
            }
        }
    }
}

impl<S: Store, D: Document> Device<S, D> {
    /// Whether own edits must wait.
    pub(super) fn awaits_scarce_blob(&mut self, board: BoardId) -> bool {
        if !self.outbox.has_entries(Topic::Board(board)) {
            return false;
        }
        let can_save = self.core.context.link.storing_relays().len() >= SAVED_RELAYS;
        let mut is_awaited = false;
        for (topic, question) in
            self.scarce_blobs.0.iter_mut().filter(|(topic, _)| topic.board() == Some(board))
        {
            if self.outbox.has_entries(*topic) {
                is_awaited |= self.outbox.awaits_upload(&self.core.context.link, *topic);
            } else if question.holders.len() < SAVED_RELAYS {
                is_awaited = true;
                if question.shown_by.is_none() && can_save {
                    let context = &mut self.core.context;
                    (question.shown_by, question.ask_at) =
                        (Some(context.now() + context.patience(BLOB_SHOWN_WITHIN)), Time(0));
                    context.agenda.touch(*topic);
                }
            }
        }
        is_awaited
    }

    pub(super) fn advance_scarce_blob(&mut self, topic: Topic) {
        let (Topic::Blob(board, _), Some(question)) = (topic, self.scarce_blobs.0.get_mut(&topic)) else {
            return;
        };
        let is_writer = self.core.standing(board.group) == Standing::Writer;
        let (context, is_uploading) = (&mut self.core.context, self.outbox.has_entries(topic));
        let name = blob::name_of(&context.rows, topic).filter(|_| question.holders.len() < MAJORITY);
        if is_uploading || context.relay().is_none() {
            return;
        }
        let Some((_, name)) = name else {
            blob::delete(&mut context.rows, topic);
            self.scarce_blobs.0.remove(&topic);
            return context.agenda.touch(Topic::Board(board));
        };
        let is_denied = question.holders.is_empty()
            && context.link.storing_relays().iter().all(|it| question.answered.contains(it));
        let is_wanted = question.holders.len() < SAVED_RELAYS && is_writer;
        if is_wanted && question.shown_by.is_some_and(|at| is_denied || context.is_overdue(topic, at)) {
            // The store may have to load it first.
            let Availability::Stored(content) = blob::request(context, topic) else {
                context.awaiting_rows.insert(topic);
                return;
            };
            blob::delete(&mut context.rows, topic);
            context.rows.put(Table::Scarce.of_topic(topic), &());
            self.outbox.push_large_edit_again(&mut self.core, topic, name, &content.into());
            self.core.context.agenda.touch(topic);
        } else if self.core.epoch(board.group).is_some() && self.core.context.is_due(topic, question.ask_at) {
            let context = &mut self.core.context;
            let relays =
                RelayId::ALL.into_iter().filter(|relay| !question.holders.contains(*relay)).collect();
            context.send(Request::AskWitnesses { topic, nonce: question.nonce, relays, is_routine: false });
            question.ask_at = context.now() + doubled(context.patience(FIRST_RETRY), question.repeats);
            question.repeats += 1;
            context.agenda.wake(topic, question.ask_at);
        }
    }
}
