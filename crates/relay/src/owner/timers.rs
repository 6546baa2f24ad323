//! Every wait of the owner, and what happens when it ends.

use std::time::Duration;

use crate::timers::LATE;

/// A peer has left a batch unanswered: it is behind. One that is short of time notices first, and says so.
pub const WINDOW: Duration = LATE.saturating_mul(2);
/// An origin leaves a batch to repair, and its authors recall their records. Peers give up their copies a `WINDOW` sooner. Pledges
/// stay open a `WINDOW` longer, so that no receipt outlasts them.
pub const BATCH_LIFE: Duration = Duration::from_secs(5);
/// The same while a full trunk still holds it. Its receipts will come, and would otherwise be wasted.
pub const QUEUED_BATCH_LIFE: Duration = Duration::from_secs(30);
/// A batch still lacks an instalment: it is lost. A trunk would have sent that again by then.
pub const INSTALMENTS_WITHIN: Duration = WINDOW.saturating_mul(2);
/// On top of an excused peer's round trip: the nearer ones have failed to sign, and it is asked to.
pub const EXCUSED_FOR: Duration = Duration::from_millis(100);
/// Missing records are pulled, at the earliest. Mere reordering has sorted itself out by then.
pub const LEAST_PATIENCE: Duration = Duration::from_millis(40);
/// They are pulled at the latest, well within the time that a device gives its relay to deliver what a witness named.
pub const MOST_PATIENCE: Duration = Duration::from_millis(700);
/// They are pulled while this node's network is full, and its devices wait longer too.
pub const CONGESTED_PATIENCE: Duration = Duration::from_secs(2);
/// The same if no peer is down either, so that they can only be in a queue.
pub const QUEUED_PATIENCE: Duration = Duration::from_secs(6);
/// Peers are told which batches this node covers.
pub const TELL_EVERY: Duration = Duration::from_millis(40);
/// Batches queue this long, here or at a live peer: the brake goes on.
pub const TOLERATED_QUEUE: Duration = Duration::from_millis(30);
/// After the last report of a late viewer: the brake comes off.
pub const VIEWER_HOLD: Duration = Duration::from_millis(60);
/// For each log that a topic has too many: a peer may add another.
pub const PAUSE_PER_LOG: Duration = Duration::from_secs(1);
/// An origin may change its story. It doubles with each branch that the topic has of that origin.
pub const OWN_STORY_WAITS: Duration = Duration::from_secs(120);
/// After either of those has ended: it may be forgotten.
pub const FORGET_AFTER: Duration = Duration::from_secs(3600);
/// The feed's era ends, and peers may read it.
pub const ERA: Duration = Duration::from_secs(10);
/// A board that is being edited is listed again, with the date.
pub const DATED_WITHIN: Duration = Duration::from_secs(60);
/// After a removal: a few more of the group's idle boards are fenced.
pub const FENCE_EVERY: Duration = Duration::from_millis(10);
/// A peer is asked for its feed.
pub const POLL_EVERY: Duration = Duration::from_secs(2);
/// A pull or a question about the feed is asked again, at the earliest. It grows for a slow peer. A topic whose
/// new logs had to wait is pulled again.
pub const REPAIR_TIMEOUT: Duration = Duration::from_secs(4);
/// Peers are asked again which snapshots they offer of a board that a newcomer waits for.
pub const OFFERS_WITHIN: Duration = Duration::from_millis(500);
/// The newcomer is served without the last peer's answer, since that one may be lying.
pub const ONE_PEER_AWAITED_FOR: Duration = Duration::from_secs(2);
/// A pull is given up, whatever else the peer has answered.
pub const LONGEST_PULL: Duration = Duration::from_secs(20);
/// The only relay that lists a blob has not supplied it: this node can be level without it, and goes on asking.
pub const LONGEST_WITHHOLDING: Duration = Duration::from_secs(10);
/// It has not been asked for that blob since: its failure is forgotten.
pub const WITHHOLDING_REMEMBERED_FOR: Duration = Duration::from_secs(600);
/// A sync has not ended: the node says that it cannot vote.
pub const STUCK_SYNC: Duration = Duration::from_secs(5);
/// A page of the feed is sent as it is, since the peer would give up on a busy node.
pub const PAGE_TIME: Duration = Duration::from_millis(500);
/// On top of the round trip: a pull has waited in a queue, and the peer's window shrinks.
pub const PROMPT: Duration = Duration::from_millis(400);
/// A returning node that has not fetched everything makes do with the boards in use.
pub const SHORT_RETURN: Duration = Duration::from_secs(2);
/// A node that takes no batches lacks records of this age: it is not level. A routine listing may be an era old.
pub const LEVEL_WITHIN: Duration = ERA.saturating_mul(3);
/// Nothing waits any longer for a repair to end, since a lying peer could make it last for ever.
pub const LONGEST_REPAIR: Duration = Duration::from_secs(60);
/// A request has waited this long: its device is told to expect a wait, well before it would ask again.
pub const CROWDED_AFTER: Duration = Duration::from_secs(1);
/// A device that found the waiting room full may ask again.
pub const FULL_FOR: Duration = Duration::from_secs(5);
/// A gateway has sent nothing: its sessions are forgotten.
pub const GATEWAY_SILENCE: Duration = Duration::from_secs(5);
/// A board's deliveries are this far ahead of their rate: the next is held. A few edits a second never are.
pub const DELIVERY_BURST: Duration = Duration::from_millis(100);
/// A cursor's move is delivered, counting its wait at its device. See `journal/cursors.md`.
pub const CURSOR_TICK: Duration = Duration::from_millis(90);
/// The same on a board with a dozen viewers, where each tick costs that many writes.
pub const CROWDS_CURSOR_TICK: Duration = Duration::from_millis(170);
/// A board's cursors may be delivered again. A drag's records are further apart, so each can take them along.
pub const CURSOR_GAP: Duration = Duration::from_millis(40);
/// The same on a board with a dozen viewers, where every second record of a drag takes them along.
pub const CROWDS_CURSOR_GAP: Duration = Duration::from_millis(90);
/// A board's cursors are this far ahead of their bytes' rate: the gap widens.
pub const CURSOR_BURST: Duration = Duration::from_millis(500);
/// A relay that has said it has no viewers gets a state, in case its news of one was lost.
pub const PROBE_EVERY: Duration = Duration::from_secs(1);
/// A base of presence is forgotten. Its device has stopped patching it.
pub const BASE_KEPT_FOR: Duration = Duration::from_secs(60);
/// An edit of a board with viewers was not forwarded: peers may be told of those again.
pub const REMIND_EVERY: Duration = Duration::from_secs(10);
/// A writer is asked again for a snapshot. On a board that stays quiet it doubles a few times.
pub const SNAPSHOT_WITHIN: Duration = Duration::from_secs(30);
/// About how often a device under an embargo asks for a board, and so the admin is asked for it.
pub const LIFT_ASKED_EVERY: Duration = Duration::from_secs(1);
/// It has waited this long: other admins are asked besides the one that added it. Its device leaves the relay after 6 s.
/// An embargo has seen no lift for this long: an admin is asked at each epoch, and so is each that connects.
pub const LIFT_WITHIN: Duration = Duration::from_secs(2);
/// The next of those is asked, since one may be asleep or of an earlier release.
pub const NEXT_ADMIN_AFTER: Duration = Duration::from_secs(10);
/// A full group's next closed board that may free space gets a snapshot.
pub const FREE_EVERY: Duration = Duration::from_secs(1);
/// No writer with the board open has confirmed a small snapshot: one with it closed is asked.
pub const CONFIRMED_WITHIN: Duration = Duration::from_secs(4);
/// A writer is asked to answer a viewer's second objection. It about doubles with each further one. Writers that cannot
/// go as far back as another are asked this much later.
pub const NEXT_ROUND_AFTER: Duration = Duration::from_secs(30);
/// Before each round: revocations are carried to their user's groups. The first takes only confirmed ones, since a
/// confirmation that is on its way may void the others. The last makes up for lost messages and nodes that were down.
pub const CARRYING_WAITS: [Duration; 3] = [Duration::ZERO, Duration::from_secs(20), Duration::from_secs(600)];
/// Notices are this far ahead of the rate at which large lists of snapshots may be written: they are passed over.
pub const REWRITE_BURST: Duration = Duration::from_secs(1);
/// A spent allowance is full again.
pub const MONTH: Duration = Duration::from_secs(30 * 24 * 3600);
/// A debt that lasts longer is dropped. Nobody can overdraw this far, so it was counted by a wrong date.
pub const LONGEST_DEBT: Duration = MONTH.saturating_mul(6);
/// After a board's last live record or subscription: its readers have stored it, so nothing is noted when they leave.
pub const ON_DEVICES_DISK_AFTER: Duration = Duration::from_secs(300);
/// A removed device can no longer fetch what it was last sent.
pub const LAST_SENT_KEPT_FOR: Duration = Duration::from_secs(7 * 24 * 3600);
/// A peer may be prompted again to copy a board. Devices wait longer than this before they ask again.
pub const PROMPT_EVERY: Duration = Duration::from_millis(100);
/// After a record came: a bridge that begins no longer brings it. That is time for it to reach the node that stalls,
/// and for that node to be missed here.
pub const BRIDGED_BACK: Duration = Duration::from_millis(400);
/// After a bridged viewer has subscribed: it has had its first page, and is no longer bridged.
pub const BRIDGED_AFTER_SUBSCRIBING: Duration = Duration::from_millis(400);
/// A gateway has not ended a bridge, or a subscription still waits: the viewer is no longer bridged. Its device repeats
/// the subscription by then.
pub const BRIDGE_LAPSES: Duration = Duration::from_secs(16);
