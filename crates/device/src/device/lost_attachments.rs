//! Uploading again the attachments that relays have lost, as after all five were restored from backups.
//!
//! Each time that it subscribes to an open board, a writer asks about the last attachment that it has uploaded there.
//! If that is lost, or the board has lost records, all that the writer holds of the group are in doubt.

use std::collections::{BTreeMap, BTreeSet};

use rand::RngExt;
use tessellate_wire::device::Request;
use tessellate_wire::ids::MAJORITY;
use tessellate_wire::receipt::Witness;
use tessellate_wire::{BoardId, RelayId, RelaySet, Time, Topic};

use super::Device;
use crate::agenda::doubled;
use crate::blob::{self, Availability};
use crate::context::Standing;
use crate::membership::Host;
use crate::timers::FIRST_RETRY;
use crate::{Document, Store};

const CHECKS_AT_ONCE: usize = 32;
/// No relay answers for a blob that it has freed. After these the check waits for the next subscription.
const QUESTIONS: u32 = 6;

#[derive(Default)]
pub(super) struct Checks {
    queued: BTreeSet<Topic>,
    running: BTreeMap<Topic, Check>,
    /// Those of either kind that are in doubt.
    doubted: BTreeSet<Topic>,
}

impl Checks {
    /// They count as unsaved, so that whoever waits for the group's attachments stays until they are back.
    pub fn count_doubted(&self, id: BoardId) -> usize {
        self.doubted.iter().filter(|topic| topic.board() == Some(id)).count()
    }
}

struct Check {
    nonce: u64,
    questions: u32,
    ask_at: Time,
    lacking: RelaySet,
    is_held: bool,
}

impl<S: Store, D: Document> Device<S, D> {
    pub(super) fn check_attachments(&mut self, id: BoardId) {
        if self.core.standing(id.group) == Standing::Writer {
            let doubted = self.core.doubted_attachments(id);
            let last = self.boards.get(&id).and_then(|_| self.core.last_uploaded_attachment(id));
            self.checks.queued.extend(doubted.iter().copied().chain(last));
            self.checks.doubted.extend(doubted);
            self.start_checks();
        }
    }

    pub(super) fn doubt_attachments(&mut self, id: BoardId) {
        self.core.doubt_attachments(id);
        self.check_attachments(id);
    }

    pub(super) fn handle_attachment_witness(&mut self, witness: &Witness) {
        let (context, topic) = (&self.core.context, witness.statement.topic);
        let Some(check) = self.checks.running.get_mut(&topic) else { return };
        if check.nonce != witness.statement.nonce || !witness.is_current(context.federation()) {
            return;
        }
        // Logs that an interrupted upload has left may repeat each other, so after a loss they are not added up.
        let is_held =
            match blob::name_of(&context.rows, topic).filter(|_| self.checks.doubted.contains(&topic)) {
                Some((chunks, _)) => {
                    witness.statement.heads.iter().any(|(_, head)| head.position >= chunks)
                        || blob::has_sources(&context.rows, witness)
                }
                None => blob::may_be_held(&context.rows, witness),
            };
        if is_held {
            check.is_held = true;
        } else if check.lacking.insert(witness.relay) && check.questions == 1 {
            check.ask_at = context.now();
        }
    }

    pub(super) fn advance_check(&mut self, topic: Topic) {
        let (Topic::Blob(id, blob), Some(check)) = (topic, self.checks.running.get_mut(&topic)) else {
            return;
        };
        let is_removed = self.boards.get(&id).is_some_and(|board| board.has_released(blob));
        let context = &mut self.core.context;
        let name = blob::name_of(&context.rows, topic).filter(|_| !check.is_held && !is_removed);
        let has_all_answers = context.reachable().iter().all(|relay| check.lacking.contains(relay));
        let is_lost = check.lacking.len() >= MAJORITY && (has_all_answers || check.ask_at <= context.now());
        match name {
            None => _ = self.core.set_doubted(topic, false),
            Some((_, name)) if is_lost => {
                let Availability::Stored(content) = blob::request(context, topic) else {
                    // The store is loading it.
                    context.awaiting_rows.insert(topic);
                    return;
                };
                let was_doubted = self.core.set_doubted(topic, false);
                self.outbox.push_attachment_again(&mut self.core, topic, name, &content.into());
                if !was_doubted {
                    self.doubt_attachments(id);
                }
            }
            Some(_) if !context.is_due(topic, check.ask_at) => return,
            Some(_) if check.questions < QUESTIONS => {
                // The own relay nearly always has it, and asking that costs the others nothing.
                let is_asked = |relay: &RelayId| check.questions > 0 || context.relay() == Some(*relay);
                let relays = RelayId::ALL.into_iter().filter(is_asked).collect();
                context.send(Request::AskWitnesses { topic, nonce: check.nonce, relays, is_routine: false });
                check.ask_at = context.now() + doubled(context.patience(FIRST_RETRY), check.questions);
                check.questions += 1;
                return context.agenda.wake(topic, check.ask_at);
            }
            Some(_) => {}
        }
        self.checks.running.remove(&topic);
        self.checks.doubted.remove(&topic);
        self.start_checks();
    }

    fn start_checks(&mut self) {
        let (Checks { queued, running, .. }, context) = (&mut self.checks, &mut self.core.context);
        while running.len() < CHECKS_AT_ONCE
            && let Some(topic) = queued.pop_first()
        {
            running.entry(topic).or_insert_with(|| Check {
                nonce: context.rng.random(),
                questions: 0,
                ask_at: Time(0),
                lacking: RelaySet::default(),
                is_held: false,
            });
            context.agenda.touch(topic);
        }
    }
}
