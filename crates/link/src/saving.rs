//! Leaving a relay that answers, but at which the device's edits cannot be saved, with or without a majority.

use tessellate_device_base::timers::NARROW_TIME_PER_BYTE;
use tessellate_wire::Time;
use tessellate_wire::chooser::Condition;
use tessellate_wire::ids::RELAYS;
use tessellate_wire::limits::SAVED_RELAYS;

use super::Link;
use super::connection::{Connection, Disks};
use super::timers::{GIVE_UP_AFTER, IN_USE_FOR, STEP_WITHIN};
use crate::ConnectionId;

impl Link {
    /// A pong may be waiting behind these bytes.
    pub fn note_frame(&mut self, id: ConnectionId, bytes: usize) {
        if let Some(connection) = self.connection(id) {
            let ahead = connection.ahead_of_pong + NARROW_TIME_PER_BYTE * bytes as u32;
            connection.ahead_of_pong = ahead.min(GIVE_UP_AFTER);
        }
    }

    /// How well the session saves the device's edits.
    pub(super) fn saving(&self, now: Time) -> Condition {
        match self.in_use() {
            Some(_) if self.lacks_signers(now) => Condition::Useless,
            Some(own) if self.is_mute(now) => own.reach_if_stuck(),
            _ => Condition::Ready,
        }
    }

    /// Whether its own disk or its peers' keep it from saving, while two other relays may be able to. Slow disks count
    /// only once an edit has waited for them.
    pub(super) fn lacks_signers(&self, now: Time) -> bool {
        let Some(session) = self.session.as_ref().filter(|_| self.is_editing(now)) else { return false };
        let own = &session.connection;
        let lacks = |disks| !own.can_save(disks) && self.may_find_signers(own, disks);
        lacks(Disks::Any) || now < session.suffers_until && lacks(Disks::Quick)
    }

    /// Whether any two relays may have quick disks. If not, a move gains nothing.
    pub(super) fn may_be_saved_promptly(&self) -> bool {
        self.in_use().is_none_or(|own| self.may_find_signers(own, Disks::Quick))
    }

    fn may_find_signers(&self, own: &Connection, disks: Disks) -> bool {
        own.signers(disks).len() + RELAYS - self.reachable().len() >= SAVED_RELAYS
    }

    /// Of a candidate that cannot save promptly. It is a gain only over a session that does still worse.
    pub(super) fn rank_of_poor_saver(&self, candidate: &Connection, now: Time) -> Condition {
        let merit =
            |one: &Connection| (one.can_save(Disks::Any), one.signers(Disks::Any).contains(one.node.relay));
        let is_no_better = self.lacks_signers(now) && self.in_use().map(merit) >= Some(merit(candidate));
        if is_no_better { Condition::Useless } else { Condition::Impaired }
    }

    pub(super) fn is_mute(&self, now: Time) -> bool {
        self.mute_at(now).is_some_and(|at| at <= now)
    }

    /// When the relay seems not to hear an editor, although it is heard. Only a pong proves the uplink.
    pub(super) fn mute_at(&self, now: Time) -> Option<Time> {
        let session = self.session.as_ref().filter(|it| self.is_editing(now) && !it.is_crowded(now))?;
        let own = &session.connection;
        let is_heard = own.awaits_pong && own.word.is_some() && own.heard_at > own.pinged_at;
        // Parts move only while they are acknowledged.
        let since = own.pinged_at.max(session.began).max(self.bulk_at.unwrap_or_default());
        let wait = STEP_WITHIN + self.round_trip(now) * 3 / 2 + own.ahead_of_pong;
        (is_heard && !own.is_congested).then_some(since + wait)
    }

    pub(super) fn is_editing(&self, now: Time) -> bool {
        self.edited_at.is_some_and(|at| now - at < IN_USE_FOR || self.saved_at < Some(at))
    }
}
