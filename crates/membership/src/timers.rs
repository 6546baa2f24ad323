//! Every wait of membership, and what happens when it ends.

use std::time::Duration;

/// What other relays or members must do first may be done: the relay is asked again. It grows each time.
pub const FIRST_POLL: Duration = Duration::from_millis(500);
/// The relay has answered without the epoch or Welcome that is about to reach it: it is asked again. It doubles up to
/// the wait for an answer.
pub const AFTER_EMPTY_ANSWER: Duration = Duration::from_millis(250);
/// A user that relays do not know is taken not to exist. A new one's keys take a moment to be saved.
pub const EMPTY_WAIT: Duration = Duration::from_millis(1200);
/// The same while two relays are silent, which may be the only ones that have them.
pub const EMPTY_WAIT_IN_DOUBT: Duration = Duration::from_secs(16);
/// An add has its user's keys, and its boards are not prepared yet: it goes ahead under an embargo. Lifting that takes
/// about as long.
pub const PREPARED_WITHIN: Duration = Duration::from_millis(150);
/// A Welcome is asked for again. It comes unasked and can be megabytes, so asking sooner would only repeat it.
pub const WELCOME_WITHIN: Duration = Duration::from_secs(2);
/// That doubles up to this, for an invitation that is never honoured.
pub const LONGEST_WELCOME_WAIT: Duration = Duration::from_secs(600);
/// An invitation, which anyone can send, may move the device to another relay again.
pub const MOVE_INTERVAL: Duration = Duration::from_secs(30);
/// A request for a seat is made anew, since an epoch may have refused it where its author cannot see.
pub const KNOCK_INTERVAL: Duration = Duration::from_secs(10);
/// After joining: new key packages are published, in one list for all the groups joined meanwhile.
pub const REFILL_DELAY: Duration = Duration::from_secs(10);
/// After a rumour of an epoch has come to nothing: those from its source stop the device from sealing again.
pub const SCEPTICISM: Duration = Duration::from_secs(600);
/// The relay still lacks epochs: edits stop waiting if those were carried to it, and otherwise another relay is tried.
pub const GAP_CLOSED_WITHIN: Duration = Duration::from_secs(2);
/// A directory that a committer has vetted with is asked for again, since a device may have been revoked meanwhile.
pub const FRESH_FOR: Duration = Duration::from_secs(10);
/// A revocation has been proposed with no lookup, and is not committed: the committer looks it up after all.
pub const CLEARED_WITHIN: Duration = Duration::from_secs(1);
/// It is left to relays again, since they can check a directory that is too large to look up.
pub const PASSES_AGAIN_AFTER: Duration = Duration::from_secs(20);
/// A device that is locked out and has been given no new leaf resets the group.
pub const REJOIN_WAIT: Duration = Duration::from_millis(1500);
/// That is put off at random by up to this for each seat, since a reset looks up every user.
pub const STAGGER_PER_SEAT: Duration = Duration::from_millis(250);
/// A committer rehearses, which keeps it busy. What it has just sent has left by then.
pub const REHEARSAL_DELAY: Duration = Duration::from_millis(30);
/// For each byte of a value: it may be uploaded again.
pub const TIME_PER_BYTE: Duration = Duration::from_micros(2);
/// After a committer's first proposal for an epoch: it may leave its relay, which costs it its promises. A relay whose
/// disk is only just too quick to count as silent has had time for two writes.
pub const VOTES_WITHIN: Duration = Duration::from_secs(8);
/// Checkpoints resume. Their rotation leaves the device's copies behind, and mending that takes several epochs.
pub const PAUSE_AFTER_MENDING: Duration = Duration::from_secs(600);
/// Members may rotate to fill a tree's gaps. Newcomers have joined by then.
pub const FILL_DELAY: Duration = Duration::from_secs(10);
/// Each puts that off at random by up to this for every seat, which makes about one rotation in this time at
/// the brisk pace.
pub const FILL_INTERVAL: Duration = Duration::from_secs(3);
/// A large group has had no epoch for one to two times this: its state is written.
pub const LULL: Duration = Duration::from_secs(3);
/// A group that is still at work gives up its place, so that stuck ones hold up no others.
pub const PLACE_KEPT: Duration = Duration::from_secs(5);
/// A relay has said that a change waits for its turn, and has given none: it is asked again, since it may be lying.
pub const QUEUED_CHANGE_WITHIN: Duration = Duration::from_secs(15);
/// The same for a seat, which may wait behind a whole crowd's.
pub const QUEUED_SEAT_WITHIN: Duration = Duration::from_secs(60);
/// The recovery key is forgotten. A group in which the user is no admin can keep a recovery waiting, and the key is
/// no help there.
pub const LONGEST_RECOVERY: Duration = Duration::from_secs(3600);
/// After a relay has told its committer that most disks are slow: it is blamed for waits again. That is three writes
/// of 3 s, each behind one that is under way.
pub const SLOWEST_COMMIT: Duration = Duration::from_secs(19);
/// One to two times this after another device has changed a space: an admin sees to its followers, in case that has not.
pub const FOLLOWING_LEFT_TO_AUTHOR: Duration = Duration::from_secs(3);
