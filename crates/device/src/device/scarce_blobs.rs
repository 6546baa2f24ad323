//! Other writers' large edits, from when a board has merged them until a majority of relays hold their blobs.
//!
//! Own edits may build on one. Relays copy its record and its blob apart, so witnesses of the board say nothing of
//! the blob. Own edits therefore wait until two relays have shown that they hold it, or the device has uploaded it.

use tessellate_wire::ids::MAJORITY;
use tessellate_wire::limits::SAVED_RELAYS;
use tessellate_wire::{BoardId, Map, RelayId, RelaySet, Shards, Time, Topic};

use super::Device;
use crate::blob::{self, Availability};
use crate::context::{Context, Standing};
use crate::membership::Host;
use crate::reading::holdings::Poll;
use crate::rows::Table;
use crate::timers::BLOB_SHOWN_WITHIN;
use crate::{Document, Store};

/// What has been asked in this session.
#[derive(Default)]
pub(super) struct ScarceBlobs(Map<Topic, Scarce>);

struct Scarce {
    poll: Poll,
    /// When to upload it, whatever has kept witnesses from showing it.
    shown_by: Option<Time>,
    /// As of the last look at the blob's topic.
    holders: RelaySet,
}

impl ScarceBlobs {
    pub fn restart<S: Store>(&mut self, context: &mut Context<S>, shards: &Shards) {
        let is_void = |topic: &Topic| shards.contains(&topic.shard().0);
        self.0.retain(|topic, _| !is_void(topic));
        let keys = context.rows.keys(&Table::Scarce.key());
        let stored = keys.iter().filter_map(|key| Topic::from_key(&key[1..]));
        stored.filter(is_void).for_each(|topic| self.add(context, topic));
    }

    pub fn add<S: Store>(&mut self, context: &mut Context<S>, topic: Topic) {
        let new = || Scarce { poll: Poll::new(context), shown_by: None, holders: RelaySet::default() };
        self.0.entry(topic).or_insert_with(new);
        context.agenda.touch(topic);
    }

    pub fn contains(&self, topic: &Topic) -> bool {
        self.0.contains_key(topic)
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
        for (topic, scarce) in
            self.scarce_blobs.0.iter_mut().filter(|(topic, _)| topic.board() == Some(board))
        {
            if self.outbox.has_entries(*topic) {
                is_awaited |= self.outbox.awaits_upload(&self.core.context.link, *topic);
            } else if scarce.holders.len() < SAVED_RELAYS {
                is_awaited = true;
                if scarce.shown_by.is_none() && can_save {
                    let context = &mut self.core.context;
                    (scarce.shown_by, scarce.poll.due) =
                        (Some(context.now() + context.patience(BLOB_SHOWN_WITHIN)), Time(0));
                    context.agenda.touch(*topic);
                }
            }
        }
        is_awaited
    }

    pub(super) fn advance_scarce_blob(&mut self, topic: Topic) {
        let (Topic::Blob(board, _), Some(scarce)) = (topic, self.scarce_blobs.0.get_mut(&topic)) else {
            return;
        };
        let is_writer = self.core.standing(board.group) == Standing::Writer;
        let (context, is_uploading) = (&mut self.core.context, self.outbox.has_entries(topic));
        let question = scarce.poll.question;
        let holders =
            context.holdings.relays(topic, question, |holds| blob::has_sources(&context.rows, holds));
        if holders != std::mem::replace(&mut scarce.holders, holders) {
            context.agenda.touch(Topic::Board(board));
        }
        let answered = context.holdings.relays(topic, question, |_| true);
        let name = blob::name_of(&context.rows, topic).filter(|_| scarce.holders.len() < MAJORITY);
        if is_uploading || context.relay().is_none() {
            return;
        }
        let Some((_, name)) = name else {
            blob::delete(&mut context.rows, topic);
            self.scarce_blobs.0.remove(&topic);
            return context.agenda.touch(Topic::Board(board));
        };
        let is_denied =
            scarce.holders.is_empty() && context.link.storing_relays().iter().all(|it| answered.contains(it));
        let is_wanted = scarce.holders.len() < SAVED_RELAYS && is_writer;
        if is_wanted && scarce.shown_by.is_some_and(|at| is_denied || context.is_overdue(topic, at)) {
            // The store may have to load it first.
            let Availability::Stored(content) = blob::request(context, topic) else {
                context.awaiting_rows.insert(topic);
                return;
            };
            blob::delete(&mut context.rows, topic);
            context.rows.put(Table::Scarce.of_topic(topic), &());
            self.outbox.push_large_edit_again(&mut self.core, topic, name, &content.into());
            self.core.context.agenda.touch(topic);
        } else if self.core.epoch(board.group).is_some() {
            let relays = RelayId::ALL.into_iter().filter(|relay| !holders.contains(*relay)).collect();
            scarce.poll.ask_if_due(&mut self.core.context, topic, relays);
        }
    }
}
