//! Cursors and selections: sealed like edits, never stored, and only the newest matters.
//!
//! A large state is sent whole once, as a *base*, and later ones as patches to that. Relays may drop either,
//! so a viewer that gets a patch without its base asks for it, in its own presence.

mod patch;

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tessellate_wire::codec::decode;
use tessellate_wire::device::Request;
use tessellate_wire::limits::MAX_RECORD_BYTES;
use tessellate_wire::record::{Header, Kind};
use tessellate_wire::{BoardId, DeviceId, Map, StreamId, Time, Topic, encode};

use self::patch::Patch;
use crate::board::timers::{EDIT_WITHIN, REPEAT_AFTER, SEND_EVERY};
use crate::context::Core;
use crate::membership::Host;
use crate::sealing::{parse_authored, unseal};
use crate::{Event, Store};

/// Leaves room for the header, tag and signature, and for naming the bases that the device lacks.
pub const MAX_PRESENCE_STATE_BYTES: usize = MAX_RECORD_BYTES - 1024;
/// Up to this a state is always sent whole, and is no base.
const SMALL_STATE_BYTES: usize = 512;
const MOST_LACKED: usize = 32;
/// Large records are spaced further, since edits share the link.
const BYTES_PER_MS: usize = 256;

#[derive(Default)]
pub(super) struct Presence {
    own: Option<Bytes>,
    /// Since when there has been something to send.
    unsent_since: Option<Time>,
    next_send: Time,
    base: Option<OwnBase>,
    lacked: Vec<BaseId>,
    asked_at: Option<Time>,
    others: Map<DeviceId, Other>,
}

/// The stream and sequence number of the record that carried it.
type BaseId = (StreamId, u64);

struct OwnBase {
    state: Bytes,
    sent_at: Time,
    /// Of all the patches to it so far. Once they outweigh it, a new base is the better buy.
    patch_bytes: usize,
    is_lacked: bool,
}

/// Another member device.
struct Other {
    /// Of its newest state.
    header: Header,
    base: Option<(BaseId, Bytes)>,
}

#[derive(Serialize, Deserialize)]
struct Plaintext {
    content: Content,
    lacked: Vec<BaseId>,
}

#[derive(Serialize, Deserialize)]
enum Content {
    Whole(Bytes),
    Patched {
        base: u64,
        patch: Patch,
    },
    /// The device has set no state, and only asks for bases.
    Nothing,
}

impl Presence {
    pub fn set(&mut self, state: Vec<u8>, now: Time) {
        self.own = Some(state.into());
        self.unsent_since.get_or_insert(now);
    }

    /// Returns whether it has sent a state.
    pub fn advance<S: Store>(
        &mut self,
        core: &mut Core<S>,
        board: BoardId,
        edit_sent_at: Option<Time>,
    ) -> bool {
        let (topic, now) = (Topic::Board(board), core.context.now());
        if let Some(base) = &self.base
            && base.is_lacked
            && core.context.is_due(topic, base.sent_at + REPEAT_AFTER)
        {
            self.base = None;
            self.unsent_since.get_or_insert(now);
        }
        let Some(since) = self.unsent_since else { return false };
        let next_edit = edit_sent_at.filter(|at| *at < now).map(|at| at.min(since) + EDIT_WITHIN);
        if !core.context.is_due(topic, self.next_send.max(next_edit.unwrap_or_default())) {
            return false;
        }
        let Some((epoch, key)) = core.sealing_key(board.group) else { return false };
        if self.asked_at.is_some_and(|at| now - at >= REPEAT_AFTER) {
            (self.lacked, self.asked_at) = Default::default();
        }
        let content = self.content(now);
        let kind = if matches!(content, Content::Whole(_)) { Kind::Presence } else { Kind::PresenceChange };
        // The clock keeps rising when the board is closed and opened again.
        let header = Header { kind, epoch, author: core.id, stream: core.context.stream, sequence: now.0 };
        let plaintext = encode(&Plaintext { content, lacked: self.lacked.clone() });
        let record = core.seal(&topic, header, 1, &plaintext, &key);
        self.unsent_since = None;
        self.next_send = now + SEND_EVERY.max(Duration::from_millis((record.len() / BYTES_PER_MS) as u64));
        let waited_ms = (now - since).as_millis().try_into().unwrap_or(u8::MAX);
        core.context.send(Request::Presence { board, record, waited_ms });
        true
    }

    pub fn handle_record<S: Store>(
        &mut self,
        core: &mut Core<S>,
        board: BoardId,
        record: &[u8],
    ) -> Option<()> {
        let (topic, record) = (Topic::Board(board), parse_authored(record)?);
        let header @ Header { kind, epoch, author, stream, sequence } = record.header;
        let is_old = self.others.get(&author).is_some_and(|Other { header: newest, .. }| {
            epoch < newest.epoch || (stream == newest.stream && sequence <= newest.sequence)
        });
        let is_presence = matches!(kind, Kind::Presence | Kind::PresenceChange);
        if !is_presence || author == core.id || is_old || Some(epoch) > core.epoch(board.group) {
            return None;
        }
        core.membership.user_of(&mut core.context, board.group, author)?;
        let plaintext = unseal(&topic, &record, &core.content_key(board.group, epoch)?)
            .filter(|_| record.is_signed_for(&topic))?;
        let Plaintext { content, lacked } = decode(&plaintext).ok()?;
        if let Some(base) = &mut self.base
            && lacked.contains(&(core.context.stream, base.sent_at.0))
        {
            base.is_lacked = true;
            core.context.agenda.touch(topic);
        }
        let other = self.others.entry(author).or_insert(Other { header, base: None });
        other.header = header;
        let state = match content {
            Content::Whole(state) => {
                other.base = (state.len() > SMALL_STATE_BYTES).then(|| ((stream, sequence), state.clone()));
                state
            }
            Content::Patched { base, patch } => match &other.base {
                Some((id, state)) if *id == (stream, base) => patch.apply(state, MAX_PRESENCE_STATE_BYTES)?,
                _ => {
                    self.ask_for((stream, base), core.context.now());
                    core.context.agenda.touch(topic);
                    return None;
                }
            },
            Content::Nothing => return None,
        };
        core.context.emit(Event::Presence { board, device: author, state });
        Some(())
    }

    /// Each record repeats the request for a while, since a relay passes on only the newest.
    fn ask_for(&mut self, base: BaseId, now: Time) {
        if self.asked_at.is_none_or(|at| now - at >= REPEAT_AFTER) {
            self.lacked.clear();
        }
        if !self.lacked.contains(&base) && self.lacked.len() < MOST_LACKED {
            self.lacked.push(base);
            self.asked_at = Some(now);
            self.unsent_since.get_or_insert(now);
        }
    }

    fn content(&mut self, now: Time) -> Content {
        let Some(state) = &self.own else { return Content::Nothing };
        let is_large = state.len() > SMALL_STATE_BYTES;
        if let Some(base) = self.base.as_mut().filter(|_| is_large) {
            let patch = Patch::between(&base.state, state);
            base.patch_bytes += encode(&patch).len();
            if base.patch_bytes < state.len() {
                return Content::Patched { base: base.sent_at.0, patch };
            }
        }
        let base = OwnBase { state: state.clone(), sent_at: now, patch_bytes: 0, is_lacked: false };
        self.base = is_large.then_some(base);
        Content::Whole(state.clone())
    }
}
