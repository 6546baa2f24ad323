//! Restores take turns, since two that start from one state would both insert what it lacks.
//!
//! A device has three relays sign for a [bid](Catalogue::bidding), syncs, and goes ahead if no other bid stands. A sync
//! hears one of those three, or two where four answer and one may lie. So of two devices that do so at once at least one
//! sees the other. The higher bid then gives way. A bid's end follows the restore in its device's edits, so the next in
//! turn finds the copies and makes none.

use std::collections::BTreeMap;

use rand::RngExt;
use tessellate_wire::{BoardId, Hash, Time, Topic};

use super::Device;
use crate::document::Catalogue;
use crate::timers::{BID_CONFIRMED_WITHIN, BID_LASTS, MAJORITY_RETURNS_WITHIN, TURN_REVIEWED_EVERY};
use crate::{Connectivity, Document, EditId, EditState, Error, Store};

/// The restores that want or have a board's turn, by the numbers that their callers gave them.
pub(crate) type Turns = BTreeMap<u32, Turn>;

#[derive(Default)]
pub(crate) struct Turn {
    bid: Option<Bid>,
    is_granted: bool,
    /// The other bids that stand, with their dates, and since when those have not changed.
    rivals: (BTreeMap<u64, u64>, Time),
}

#[derive(Clone, Copy)]
struct Bid {
    /// Its low half stands for the device.
    id: u64,
    edit: EditId,
    made_at: Time,
    /// A sync has begun since three relays have signed for it, and since any other stood.
    is_syncing: bool,
}

impl<S: Store, D: Document> Device<S, D> {
    /// For a restore on an open board, which has a random `number`. Asking again renews a turn that has been granted, or
    /// waits for another if it has run out.
    pub fn queue_restore(&mut self, id: BoardId, number: u32) -> Result<(), Error> {
        self.check_writable(id)?;
        let mut turn = self.restores.entry(id).or_default().remove(&number).unwrap_or_default();
        match turn.bid.filter(|_| turn.is_granted) {
            Some(bid) if self.catalogue(id).bids().contains_key(&bid.id) => {
                if bid.made_at + BID_CONFIRMED_WITHIN <= self.core.context.now() {
                    turn.bid = Some(self.bid(id, bid.id));
                }
            }
            _ => turn.is_granted = false,
        }
        self.restores.entry(id).or_default().insert(number, turn);
        self.advance_turns(id);
        Ok(())
    }

    /// Ask again after each turn of the device.
    pub fn may_restore(&self, id: BoardId, number: u32) -> Result<bool, Error> {
        self.check_writable(id)?;
        Ok(self.restores.get(&id).and_then(|turns| turns.get(&number)).is_some_and(|turn| turn.is_granted))
    }

    /// Call it after the restore's edit, or in its place.
    pub fn end_restore(&mut self, id: BoardId, number: u32) {
        let turn = self.restores.get_mut(&id).and_then(|turns| turns.remove(&number));
        self.restores.retain(|_, turns| !turns.is_empty());
        self.end_bids(id, turn.and_then(|turn| turn.bid).map(|bid| bid.id));
    }

    pub(in crate::device) fn boards_awaiting_restores(&self) -> impl Iterator<Item = BoardId> {
        let waits = |turn: &Turn| !turn.is_granted && !turn.rivals.0.is_empty();
        self.restores.iter().filter(move |(_, turns)| turns.values().any(waits)).map(|(id, _)| *id)
    }

    pub(in crate::device) fn advance_turns(&mut self, id: BoardId) {
        for number in Vec::from_iter(self.restores.get(&id).into_iter().flat_map(Turns::keys).copied()) {
            if !self.boards.contains_key(&id) || self.check_writable(id).is_err() {
                self.end_restore(id, number);
                continue;
            }
            let mut turn = self.restores.entry(id).or_default().remove(&number).expect("it is listed");
            turn.is_granted = turn.is_granted || self.advance_turn(id, &mut turn);
            if !turn.is_granted {
                let context = &mut self.core.context;
                context.agenda.wake(Topic::Board(id), context.now() + TURN_REVIEWED_EVERY);
            }
            self.restores.entry(id).or_default().insert(number, turn);
        }
    }

    /// Returns whether the restore may go ahead.
    fn advance_turn(&mut self, id: BoardId, turn: &mut Turn) -> bool {
        let (now, mut standing) = (self.core.context.now(), self.catalogue(id).bids());
        turn.bid = turn.bid.filter(|bid| standing.remove(&bid.id).is_some());
        if standing != turn.rivals.0 {
            turn.rivals = (standing.clone(), now);
        }
        // The wait counts too, since a date may be wrong.
        let has_lapsed = |bid: &u64, unix_s: &mut u64| {
            turn.rivals.1 + BID_LASTS <= now
                || unix_s.saturating_add(BID_LASTS.as_secs()) < self.core.context.calendar.best_guess()
                || self.is_left_from_earlier_run(id, *bid)
        };
        let lapsed = Vec::from_iter(standing.extract_if(.., has_lapsed).map(|(bid, _)| bid));
        self.end_bids(id, lapsed);

        if let Some(lowest) = standing.keys().next() {
            // One that has waited long would lapse in the middle of its restore.
            let gives_way = |own: &mut Bid| *lowest < own.id || own.made_at + BID_CONFIRMED_WITHIN <= now;
            self.end_bids(id, turn.bid.take_if(gives_way).map(|bid| bid.id));
            turn.bid.iter_mut().for_each(|bid| bid.is_syncing = false);
            return false;
        }
        // Nothing can put it in order with a restore elsewhere, unless the device is only changing relay.
        if !matches!(self.connectivity(), Connectivity::Online { .. }) {
            let was_synced = self.boards.get(&id).is_some_and(|board| board.versioning.was_synced);
            return !was_synced || self.lost_majority_at.is_none_or(|at| at + MAJORITY_RETURNS_WITHIN <= now);
        }
        let bid = turn.bid.get_or_insert_with(|| {
            let random: u32 = self.core.context.rng.random();
            self.bid(id, u64::from(random) << 32 | u64::from(self.bid_mark()))
        });
        let is_settled = self.edit_state(id, bid.edit) == Ok(EditState::Saved)
            && self.outbox.own_edits(id).all(|(edits, ..)| !edits.contains(bid.edit));
        let (board, context) = (self.boards.get_mut(&id).expect("it is open"), &mut self.core.context);
        if is_settled && !std::mem::replace(&mut bid.is_syncing, true) {
            board.sync_quietly();
            self.subscriptions.renew(context, Topic::Board(id));
            context.agenda.touch(Topic::Board(id));
            return false;
        }
        bid.is_syncing && board.synced_in().is_some()
            || context.is_overdue(Topic::Board(id), bid.made_at.max(turn.rivals.1) + BID_CONFIRMED_WITHIN)
    }

    fn bid(&mut self, board: BoardId, id: u64) -> Bid {
        let update = Catalogue::bidding(id, self.core.context.calendar.best_guess()).into_update();
        let edit = self.push_edit(board, update.into(), true);
        Bid { id, edit, made_at: self.core.context.now(), is_syncing: false }
    }

    fn end_bids(&mut self, id: BoardId, bids: impl IntoIterator<Item = u64>) {
        if self.check_writable(id).is_ok() {
            self.edit_catalogue(id, Catalogue::ending_bids(bids));
        }
    }

    fn bid_mark(&self) -> u32 {
        let Hash(hash) = Hash::of("tessellate bid to restore", &self.core.id);
        u32::from_le_bytes(*hash.first_chunk().expect("32 bytes"))
    }

    fn is_left_from_earlier_run(&self, id: BoardId, bid: u64) -> bool {
        let mut running = self.restores.get(&id).into_iter().flat_map(Turns::values);
        bid as u32 == self.bid_mark() && running.all(|turn| turn.bid.is_none_or(|own| own.id != bid))
    }
}
