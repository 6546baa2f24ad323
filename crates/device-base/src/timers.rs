//! Every wait of the device as a whole, and what happens when it ends. The link, membership, boards, reading and the
//! outbox list their own.

use std::time::Duration;

/// A request for keys, epochs or dates has had no answer: it is repeated. It doubles each time.
pub const FIRST_RETRY: Duration = Duration::from_secs(1);
/// A refused request is repeated, unless the relay has said when. It doubles each time.
pub const AFTER_REFUSAL: Duration = Duration::from_millis(100);
/// A request is repeated, however often it has failed and whatever the relay has said.
pub const LONGEST_RETRY: Duration = Duration::from_secs(8);
/// Refusals of one request add up to this wait: another relay is tried.
pub const REFUSED_FOR: Duration = Duration::from_secs(6);
/// Two relays' word that they will not take a record is stale: a second is asked again.
pub const REFUSAL_STANDS: Duration = Duration::from_secs(300);
/// After relays have agreed on the date: one that contradicts them may cause another poll.
pub const VERDICT_STANDS: Duration = Duration::from_secs(2);
/// No further part has come: the link no longer excuses a late answer.
pub const NEXT_PART_WITHIN: Duration = Duration::from_secs(2);
/// Parts that lead to nothing stop excusing it, since a relay can feign a slow link.
pub const LONGEST_EXCUSE: Duration = Duration::from_secs(60);
/// A relay's word that its network is full stops excusing it, for the same reason.
pub const CONGESTION_EXCUSES: Duration = Duration::from_secs(6);
/// While that word excuses an answer: the relay is asked whether it still holds.
pub const ASK_CONGESTED_EVERY: Duration = Duration::from_secs(2);
/// What a byte takes at half of 64 kbit/s. A session that delivers less has no queue on any line that works.
pub const NARROW_TIME_PER_BYTE: Duration = Duration::from_micros(250);
/// While an overdue answer may be queued ahead of a pong: the device looks whether that has come.
pub const LOOK_FOR_PONG_EVERY: Duration = Duration::from_millis(100);
/// A blob that no relay would supply may be asked for again.
pub const ABSENT_FOR: Duration = Duration::from_secs(30);
/// A turn is this late: the rest is a stall, in which the device's timers stand still.
pub const USUAL_LATENESS: Duration = Duration::from_millis(20);
/// A turn is this late: the device has slept, and its boards need a fresh sync before they get a version.
pub const ASLEEP_AFTER: Duration = Duration::from_secs(60);
/// An app that has not answered is asked for a token again.
pub const TOKEN_WITHIN: Duration = Duration::from_secs(20);
/// After its answer: it may be asked again. It doubles, so that no relay can make devices flood the app's server.
pub const TOKEN_PAUSE: Duration = Duration::from_secs(1);
/// A board that the device opened by itself is closed. What was read is stored, so the next attempt goes on from
/// there.
pub const LONGEST_BACKSTAGE: Duration = Duration::from_secs(300);
/// After its last snapshot: the same. In another writer's burst the next question comes sooner, and starting again
/// for each would leave the device ever further behind.
pub const LINGER: Duration = Duration::from_secs(3);
/// The device tries again to open a board whose edits are held back.
pub const TRY_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// The app is told of an epoch that no relay has released. No honest relay withholds one for longer.
pub const LONGEST_WITHHOLDING: Duration = Duration::from_secs(10);
/// An add or a link has waited in vain for a space's snapshots to be confirmed: it only presents the rest.
pub const SHARED_WITHIN: Duration = Duration::from_secs(10);
/// The last sharer of an epoch has made no snapshot that will do: the others ask their relays for the turn.
pub const SHARERS_TURN: Duration = Duration::from_secs(2);
/// The next of them does. Snapshots that race call for further ones.
pub const SHARERS_APART: Duration = Duration::from_millis(500);
/// An add has not committed, and so has no place among the sharers: its device asks all the same.
pub const SHARERS_RANKED_WITHIN: Duration = Duration::from_secs(10);
/// It asks again.
pub const TURN_ASKED_EVERY: Duration = Duration::from_millis(500);
/// It has asked in vain for one to two times this: it makes its snapshots without a turn, since the relay may be lying.
pub const TURN_WITHIN: Duration = Duration::from_secs(30);
/// After lifting a user's embargo: the device believes a relay that says that it still stands.
pub const LIFT_AGAIN_AFTER: Duration = Duration::from_secs(60);
/// A board that the app has opened has yet to catch up: closed boards are checked for news all the same.
pub const HEAD_START: Duration = Duration::from_secs(3);
/// After the device has dated a board by an edit: the next edit dates it again.
pub const DATED_WITHIN: Duration = Duration::from_secs(10);
/// One of the only three relays in reach is still catching up: edits stop waiting for the device's own removal.
pub const BARE_MAJORITY_READY_WITHIN: Duration = Duration::from_secs(8);
/// A bid to restore has not been renewed: others end it.
pub const BID_LASTS: Duration = Duration::from_secs(30);
/// A bid has yet to be saved and followed by a sync: the restore goes ahead without that.
pub const BID_CONFIRMED_WITHIN: Duration = Duration::from_secs(10);
/// The device has lost its majority: restores go ahead without their turns.
pub const MAJORITY_RETURNS_WITHIN: Duration = Duration::from_secs(5);
/// A restore waits for its turn: the device looks again.
pub const TURN_REVIEWED_EVERY: Duration = Duration::from_millis(25);
/// Work still waits for the device's own removal: it asks whether the cells that this needs have a majority.
pub const FIRST_ROLL_CALL_AFTER: Duration = Duration::from_secs(1);
/// It asks again.
pub const ROLL_CALL_EVERY: Duration = Duration::from_secs(1);
/// No majority has answered: it asks through a second relay too, which gets as long.
pub const ROLL_CALL_IS_LATE: Duration = Duration::from_secs(2);
/// The cell has no majority, and the work goes on.
pub const MAJORITY_ANSWERS_WITHIN: Duration = Duration::from_secs(6);
/// The same if the device gets through to no second relay.
pub const SECOND_RELAY_ANSWERS_WITHIN: Duration = Duration::from_secs(30);
/// The store has yet to sync the removal, as when it is full: that goes out all the same.
pub const REMOVAL_STORED_WITHIN: Duration = Duration::from_secs(2);
/// A majority answers, and yet none of the device's changes has ended: the work goes on.
pub const REMOVAL_ENDS_WITHIN: Duration = Duration::from_secs(60);
/// The trash has been read for a purge that has yet to be signed: it must be read again.
pub const TRASH_STANDS: Duration = Duration::from_secs(1);
/// For each megabyte of a board that is kept current: the app gets another copy, or the board is closed if it has had no
/// edit meanwhile. Loading and copying it then take a few percent of the device's time.
pub const REFRESHED_EVERY_MB: Duration = Duration::from_secs(5);
/// Reading a closed board takes this much longer than it can: fewer are read at once.
pub const READING_TOLERATED: Duration = Duration::from_millis(20);
/// None has been read for this long: the next readings begin with the usual few places.
pub const READING_PLACES_KEPT: Duration = Duration::from_secs(5);
