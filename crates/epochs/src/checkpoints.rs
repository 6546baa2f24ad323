//! Starting from a checkpoint, when peers have dropped the epochs that this node lacks.

use std::collections::BTreeMap;

use tessellate_consensus::is_certified;
use tessellate_group::{Access, Roster};
use tessellate_wire::epoch::Epoch;
use tessellate_wire::{DeviceId, NodeId};

use super::busy::Group;
use super::job::Advance;
use super::rows::{self, SeatRow};
use super::{Host, Learned, chapters};

impl<H: Host> Group<'_, H> {
    pub fn handle_checkpoint(&mut self, from: NodeId, epoch: Epoch) {
        let first = epoch.number();
        if first > self.slot()
            && is_certified(self.host.federation(), self.id, &epoch)
            && !self.is_backdated(&epoch.certificate)
        {
            self.expect(from, first.saturating_add(1));
            self.learner.note_answer(from.relay);
            if self.learner.offers.add(from.relay, first, (from, epoch)) {
                self.probe();
            }
        }
    }

    /// Whether there is a checkpoint to start from.
    pub fn start_resuming(&mut self) -> bool {
        let slot = self.slot();
        self.learner.offers.forget_through(slot);
        // This relay's own keeper may be the only node left that has the group.
        let (own, offers) = (self.host.id().relay, &mut self.busy.learner.offers);
        let offer = offers.take_from(own).or_else(|| offers.take_seconded(|_| true));
        offer.map(|(source, checkpoint)| self.resume_from(checkpoint, source)).is_some()
    }

    /// Leaves the rows as following every epoch would have, as far as anything still depends on them.
    pub fn install_checkpoint(&mut self, checkpoint: Epoch, advance: Advance) {
        self.note_keeping(&advance.state.roster);
        let (id, choice, skipped_from) = (self.id, checkpoint.certificate.choice, self.slot());
        let (roster, standing, mut horizon) =
            (&advance.state.roster, advance.steps[0].standing, self.horizon());
        horizon.move_to(choice.slot);
        let store = self.host.store();
        let purged =
            roster.purged_boards(&self.busy.learner.chapters).expect("the checkpoint was opened with them");
        let purged = super::purges::note(store, id, &purged);
        chapters::keep(store, id, std::mem::take(&mut self.busy.learner.chapters).iter());
        rows::put_value(store, id, &choice.value, &checkpoint.value);
        rows::CERTIFICATES.put(store, id, &choice.slot, &checkpoint.certificate);
        rows::STANDING.put(store, id, &(), &standing);
        rows::HORIZONS.put(store, id, &(), &horizon);
        rows::WITHHELD.delete(store, id, &());
        roster.lost_rights().for_each(|(device, lost_in)| rows::LOSSES.put(store, id, &device, &lost_in));
        let seats = seat_rows(roster, roster.former_authors().chain(rows::SEATS.keys(store, id)).collect());
        seats.iter().for_each(|(device, seat)| rows::SEATS.put(store, id, device, seat));
        roster.seats().for_each(|(_, seat)| super::seatings::note(store, seat.user, id));

        // One fence serves for all the removals that were missed, if it names the first.
        let revocations = roster.lost_rights().map(|(_, lost_in)| lost_in).chain([standing.last_revocation]);
        let revoked_in = revocations.filter(|epoch| *epoch >= skipped_from.max(1)).min();
        self.learned.push_back(Learned {
            group: id,
            standing,
            revoked_in,
            added_in: Some(1),
            admitted: Vec::new(),
            lacks_welcome: false,
            purged,
        });
        self.note_resumed(choice.slot, seats.into_keys().collect());
        let mut acceptor = self.row.acceptor.clone();
        acceptor.advance_past(choice.slot);
        self.review_horizon(None);
        self.finish_install(acceptor, advance.state, choice);
    }
}

/// For the roster's seats, its past writers, and the devices `known` here before.
pub fn seat_rows(roster: &Roster, known: Vec<DeviceId>) -> BTreeMap<DeviceId, SeatRow> {
    let gone = SeatRow { access: Access::None, since: roster.epoch() - 1, expires_unix_s: None };
    let past = known.into_iter().chain(roster.lost_rights().map(|(device, _)| device));
    let present = roster.seats().map(|(device, seat)| {
        let expires_unix_s = roster.expiry_of(device);
        (device, SeatRow { access: roster.access(device), since: seat.joined, expires_unix_s })
    });
    let mut seats: BTreeMap<_, _> = past.map(|device| (device, gone)).collect();
    seats.extend(present);
    seats
}
