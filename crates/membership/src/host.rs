//! What membership needs from the device around it.

use std::sync::Arc;

use bytes::Bytes;
use tessellate_group::Renewals;
use tessellate_wire::device::Request;
use tessellate_wire::receipt::Holds;
use tessellate_wire::{Clock, Federation, GroupId, Hash, RelayId, RelaySet, Rng, Time, Topic};

use crate::Store;
use crate::question::Question;
use crate::rows::Rows;

/// No method calls back into [`super::Membership`].
pub trait Host {
    /// With [`Self::date`] if there is one, and otherwise the device's own.
    fn clock(&self) -> Clock;
    /// The agreed date in Unix seconds, for every expiry and schedule. `None` until a relay has confirmed the device's
    /// clock or a majority has corrected it.
    fn date(&self) -> Option<u64>;
    /// By the device's own clock, which may be wrong. It is good for ages that span restarts.
    fn own_date(&self) -> u64;
    fn rng(&mut self) -> &mut Rng;
    fn federation(&self) -> &Arc<Federation>;

    /// A write is readable at once. A crash keeps a prefix of the turns, each whole or not at all.
    fn rows(&self) -> &Rows<dyn Store + '_>;
    fn rows_mut(&mut self) -> &mut Rows<dyn Store + '_>;
    /// Starts making the rows written in this turn durable.
    fn sync_rows(&mut self);

    /// `None` while the device has no session.
    fn relay(&self) -> Option<RelayId>;
    /// The relays that the device's own says it hears from.
    fn reachable(&self) -> RelaySet;
    /// Tries in a row have come to nothing at this relay.
    fn report_stuck(&mut self);
    /// The same for an epoch that the relay has named. Edits wait for that, so it counts without a majority too.
    fn report_withholding(&mut self);
    /// Keeps the device from going back to a relay that has lately failed it.
    fn stay_until(&mut self, until: Time);
    /// Until then, no late answer counts against the relay.
    fn excuse_until(&mut self, until: Time);
    /// Whether a large record is on its way up, which a change of relay would set back.
    fn is_uploading(&self) -> bool;
    /// Whether the device has lately left this relay for not helping.
    fn relay_has_strikes(&self) -> bool;
    /// When an answer is overdue that would be so at `due`, were the link not busy with something large.
    fn allowing_for_link(&self, due: Time) -> Time;
    /// The same for an answer that takes its turn among other bulk, as records do.
    fn allowing_for_bulk(&self, due: Time) -> Time;
    /// Dropped if there is no session.
    fn send(&mut self, request: Request);
    /// Leaves once every row written so far is durable. Dropped if the session has ended by then.
    fn send_when_durable(&mut self, request: Request);

    /// The relays whose newest answer since the question passes the test.
    fn witnesses(&self, topic: Topic, question: Question, test: &dyn Fn(&Holds) -> bool) -> RelaySet;
    fn new_question(&mut self) -> Question;
    /// Asks witnesses, for the first time or again. Answers go to [`super::Membership::handle_answer`].
    fn ask(&mut self, topic: Topic, question: Question, relays: RelaySet, is_routine: bool);

    /// Puts a signed record in the durable outbox. It leaves verbatim, once every row written so far is
    /// durable. [`super::Membership::handle_posted`] reports the result under the record's digest.
    fn post(&mut self, topic: Topic, record: Bytes);
    /// Takes a posted record out of the outbox, if it is still there.
    fn withdraw(&mut self, topic: Topic, digest: Hash);
    /// Whether the app shows one of the group's boards.
    fn has_open_board(&self, group: GroupId) -> bool;
    /// Whether an edit or attachment to the board is unsaved. If so, the group is synced once none is.
    fn is_sending(&mut self, group: GroupId) -> bool;
    /// Whether work in the group waits for a removal that the device has asked for.
    fn holds_back_work(&self, group: GroupId) -> bool;
    /// Whether relays keep all deleted content from whoever this wish lets in. If not,
    /// [`super::Membership::resume_wishes`] follows.
    fn may_share(&mut self, group: GroupId, wish: u64) -> bool;
    /// An add may go ahead under an embargo. `has_rivals` says that other admins' may too.
    fn foresee_embargo(&mut self, group: GroupId, has_rivals: bool);
    /// This wish's add has done so, before `rank` others in its epoch. [`super::Membership::end_lifting`] follows.
    fn owe_lift(&mut self, group: GroupId, wish: u64, user: super::Unlifted, rank: u32);
    /// The users whose embargoes the device is lifting.
    fn awaiting_lifts(&self, group: GroupId) -> super::OwedLifts;
    /// Whether the device knows of deleted content that relays would give a newcomer.
    fn knows_of_residue(&self, group: GroupId) -> bool;
    /// The latest confirmed snapshots that the device knows of, for an add or a link to name.
    fn renewals(&self, group: GroupId) -> Renewals;

    /// A certified epoch shows that these boards are purged. Some may have been named before.
    fn note_purged(&mut self, group: GroupId, boards: &[tessellate_wire::BoardKey]);
    /// Whether relays have just shown that the purge erases nothing which should stay. If that is not known yet, the
    /// host finds out, and [`super::Membership::resume_wishes`] follows.
    fn may_purge(&mut self, group: GroupId, purge: super::Purge) -> Option<Result<(), super::Refused>>;
    /// A certified epoch shows all the boards that have moved.
    fn note_moves(&mut self, group: GroupId, moves: &tessellate_group::Moves);

    /// Keeps reading a `Keys` or `Inbox` topic, from a stored cursor, until the device closes.
    /// Records go to [`super::Membership::handle_mail`], and reaching the end to `handle_mail_read`.
    fn follow(&mut self, topic: Topic);
    /// Asks every relay now what it holds of a followed topic.
    fn ask_witnesses(&mut self, topic: Topic);
    /// Keeps a subscription to the board until `unwatch`, across sessions: live if it is open, else for
    /// hints. A refusal does not end it. Calling this again subscribes again.
    fn watch(&mut self, group: GroupId);
    fn unwatch(&mut self, group: GroupId);
}
