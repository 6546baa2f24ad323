//! Cursors and selections: encrypted and signed, never stored, and only the newest matters.
//!
//! A state is sent whole now and then, as a [base](tessellate_wire::presence), and later ones as patches to that.

mod others;
mod patch;

use std::time::Duration;

use bytes::Bytes;
use tessellate_wire::device::Request;
use tessellate_wire::limits::{FEWER_CURSORS_FOR, MAX_RECORD_BYTES};
use tessellate_wire::log::Records;
use tessellate_wire::presence::{BaseId, BaseName, SignedPatch};
use tessellate_wire::record::{Header, Kind};
use tessellate_wire::{BoardId, DeviceId, Time, Topic, encode};

use self::others::Others;
use self::patch::Patch;
use crate::board::timers::{BASE_LIFE, EDIT_WITHIN, SEND_EVERY};
use crate::context::Core;
use crate::membership::{ContentKey, Host};
use crate::{Event, Store};

/// Leaves room for the header, tag and signature.
pub const MAX_PRESENCE_STATE_BYTES: usize = MAX_RECORD_BYTES - 1024;
/// What a move takes even with a fresh base.
const USUAL_PATCH_BYTES: usize = 32;
/// About what a base takes around its state, beyond what a patch does.
const BASE_FIELD_BYTES: usize = 80;
/// Large records are spaced further, since edits share the link.
const BYTES_PER_MS: usize = 256;

#[derive(Default)]
pub(super) struct Presence {
    own: Bytes,
    /// Since when there has been something to send.
    unsent_since: Option<Time>,
    next_send: Time,
    /// The gap between two states that the relay has asked for, and until when.
    asked_gap: (Duration, Time),
    base: Option<OwnBase>,
    others: Others,
}

struct OwnBase {
    id: BaseId,
    epoch: u64,
    state: Bytes,
    sent_at: Time,
    patches: u32,
    /// What those took beyond the usual. Once that outweighs the base, a new one is the better buy.
    excess_bytes: usize,
}

impl Presence {
    pub fn set(&mut self, state: Vec<u8>, now: Time) {
        self.own = state.into();
        self.unsent_since.get_or_insert(now);
    }

    pub fn space(&mut self, gap: Duration, now: Time) {
        self.asked_gap = (gap, now + FEWER_CURSORS_FOR);
    }

    /// Returns whether it has sent a state.
    pub fn advance<S: Store>(
        &mut self,
        core: &mut Core<S>,
        board: BoardId,
        edit_sent_at: Option<Time>,
    ) -> bool {
        let (topic, now) = (Topic::Board(board), core.context.now());
        self.others.ask_for_bases(core, board);
        let Some(since) = self.unsent_since else { return false };
        let next_edit = edit_sent_at.filter(|at| *at < now).map(|at| at.min(since) + EDIT_WITHIN);
        if !core.context.is_due(topic, self.next_send.max(next_edit.unwrap_or_default())) {
            return false;
        }
        let Some((epoch, key)) = core.sealing_key(topic) else { return false };
        let record =
            self.seal_patch(core, epoch, &key).unwrap_or_else(|| self.seal_base(core, board, epoch, &key));
        self.unsent_since = None;
        let gap = SEND_EVERY.max(self.asked_gap.0 * (now < self.asked_gap.1).into());
        self.next_send = now + gap.max(Duration::from_millis((record.len() / BYTES_PER_MS) as u64));
        let waited_ms = (now - since).as_millis().try_into().unwrap_or(u8::MAX);
        core.context.send(Request::Presence { board, record, waited_ms });
        true
    }

    /// A light board shows nothing, but asks for what a full one would.
    pub fn handle_records<S: Store>(
        &mut self,
        core: &mut Core<S>,
        board: BoardId,
        records: &Records,
        is_light: bool,
    ) {
        let mut states: Vec<(DeviceId, Bytes)> = Vec::new();
        for record in records.iter() {
            let state = match SignedPatch::parse(record) {
                Some(patch) if self.is_own(patch.base) => None,
                Some(patch) => self.others.read_patch(core, board, patch),
                None => self.others.read_base(core, board, record, is_light),
            };
            let Some((device, state)) = state else { continue };
            // A base that comes with a patch is where the cursor used to be.
            states.pop_if(|(last, _)| *last == device);
            states.push((device, state));
        }
        states
            .into_iter()
            .for_each(|(device, state)| core.context.emit(Event::Presence { board, device, state }));
    }

    pub fn handle_lacked(&mut self, base: BaseName, now: Time) {
        if self.is_own(base) {
            self.base = None;
            self.unsent_since.get_or_insert(now);
        }
    }

    fn is_own(&self, name: BaseName) -> bool {
        self.base.as_ref().is_some_and(|base| base.id.name() == name)
    }

    /// `None` if a new base is due.
    fn seal_patch<S: Store>(&mut self, core: &Core<S>, epoch: u64, key: &ContentKey) -> Option<Bytes> {
        let now = core.context.now();
        let base = self.base.as_mut().filter(|base| base.epoch == epoch && now - base.sent_at < BASE_LIFE)?;
        let mut patch = encode(&Patch::between(&base.state, &self.own));
        base.excess_bytes += patch.len().saturating_sub(USUAL_PATCH_BYTES);
        if base.excess_bytes > self.own.len() + BASE_FIELD_BYTES {
            return None;
        }
        base.patches += 1;
        key.apply_keystream(&(base.id, base.patches), &mut patch);
        Some(
            SignedPatch::sign(base.id, base.patches, &patch, &core.membership.identity().key).encode().into(),
        )
    }

    fn seal_base<S: Store>(
        &mut self,
        core: &mut Core<S>,
        board: BoardId,
        epoch: u64,
        key: &ContentKey,
    ) -> Bytes {
        // The clock keeps rising when the board is closed and opened again.
        let (sent_at, stream) = (core.context.now(), core.context.stream);
        let header = Header { kind: Kind::Presence, epoch, author: core.id, stream, sequence: sent_at.0 };
        let record = core.seal(&Topic::Board(board), header, 1, &self.own, key);
        let (id, state) = (BaseId::of(board, &record), self.own.clone());
        self.base = Some(OwnBase { id, epoch, state, sent_at, patches: 0, excess_bytes: 0 });
        record
    }
}
