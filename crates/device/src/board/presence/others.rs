//! Reading the presence of a board's other devices.

use bytes::Bytes;
use tessellate_wire::codec::decode;
use tessellate_wire::device::Request;
use tessellate_wire::presence::{BaseId, BaseName, MAX_ASKED_BASES, SignedPatch};
use tessellate_wire::record::{Header, Kind};
use tessellate_wire::{BoardId, DeviceId, Map, Time, Topic};

use super::MAX_PRESENCE_STATE_BYTES;
use super::patch::Patch;
use crate::Store;
use crate::board::timers::ASK_FOR_BASES_EVERY;
use crate::context::Core;
use crate::membership::{ContentKey, Host};
use crate::sealing::{parse_authored, unseal};

const MAX_LACKED: usize = 16 * MAX_ASKED_BASES;

#[derive(Default)]
pub(super) struct Others {
    /// The newest of each device.
    bases: Map<BaseName, Base>,
    lacked: Vec<BaseName>,
    next_question: Time,
}

struct Base {
    id: BaseId,
    header: Header,
    /// `None` on a light board.
    state: Option<Bytes>,
    newest_patch: u32,
}

impl Others {
    /// Returns whose state it is, and the state, if that is to be shown.
    pub fn read_base<S: Store>(
        &mut self,
        core: &mut Core<S>,
        board: BoardId,
        bytes: &[u8],
        is_light: bool,
    ) -> Option<(DeviceId, Bytes)> {
        let (topic, record) = (Topic::Board(board), parse_authored(bytes)?);
        let header @ Header { kind, epoch, author, stream, sequence } = record.header;
        let earlier = self.bases.values().find(|base| base.header.author == author);
        let is_old = earlier.is_some_and(|Base { header: newest, .. }| {
            epoch < newest.epoch || (stream == newest.stream && sequence <= newest.sequence)
        });
        if kind != Kind::Presence || author == core.id || is_old {
            return None;
        }
        let state: Option<Bytes> = match is_light {
            true => None,
            false => {
                let state = unseal(&topic, &record, &key_of_member(core, board, &header)?);
                Some(state.filter(|_| record.is_signed_for(&topic))?.into())
            }
        };
        if let Some(name) = earlier.map(|earlier| earlier.id.name()) {
            self.bases.remove(&name);
        }
        let id = BaseId::of(board, bytes);
        self.bases.insert(id.name(), Base { id, header, state: state.clone(), newest_patch: 0 });
        self.lacked.retain(|name| *name != id.name());
        Some((author, state?))
    }

    /// Likewise.
    pub fn read_patch<S: Store>(
        &mut self,
        core: &mut Core<S>,
        board: BoardId,
        patch: SignedPatch,
    ) -> Option<(DeviceId, Bytes)> {
        let Some(base) = self.bases.get_mut(&patch.base) else {
            if !self.lacked.contains(&patch.base) && self.lacked.len() < MAX_LACKED {
                self.lacked.push(patch.base);
                core.context.agenda.touch(Topic::Board(board));
            }
            return None;
        };
        let state = base.state.as_ref().filter(|_| patch.number > base.newest_patch)?;
        let key = key_of_member(core, board, &base.header)?;
        if !patch.is_signed_by(base.header.author, base.id) {
            return None;
        }
        base.newest_patch = patch.number;
        let mut plaintext = patch.sealed.to_vec();
        key.apply_keystream(&(base.id, patch.number), &mut plaintext);
        Some((base.header.author, decode::<Patch>(&plaintext).ok()?.apply(state, MAX_PRESENCE_STATE_BYTES)?))
    }

    pub fn ask_for_bases<S: Store>(&mut self, core: &mut Core<S>, board: BoardId) {
        while !self.lacked.is_empty() && core.context.is_due(Topic::Board(board), self.next_question) {
            self.next_question = core.context.now() + ASK_FOR_BASES_EVERY;
            let bases = self.lacked.drain(..self.lacked.len().min(MAX_ASKED_BASES)).collect();
            core.context.send(Request::AskPresence { board, bases });
        }
    }
}

/// The key that the record is sealed under, if its author is still a member.
fn key_of_member<S: Store>(core: &mut Core<S>, board: BoardId, header: &Header) -> Option<ContentKey> {
    core.epoch(board.group).filter(|newest| *newest >= header.epoch)?;
    core.membership.user_of(&mut core.context, board.group, header.author)?;
    core.content_key(board.group, header.epoch)
}
