//! Cursors and selections: sealed like edits, never stored, and only the newest matters.

use std::time::Duration;

use tessellate_wire::device::Request;
use tessellate_wire::limits::MAX_PRESENCE_BYTES;
use tessellate_wire::record::{Header, Kind};
use tessellate_wire::{DeviceId, GroupId, Map, StreamId, Time, Topic};

use crate::context::Core;
use crate::membership::Host;
use crate::sealing::{parse_authored, unseal};
use crate::{Event, Store};

/// Leaves room for the header, tag and signature.
pub const MAX_PRESENCE_STATE_BYTES: usize = MAX_PRESENCE_BYTES - 256;
const SEND_EVERY: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(super) struct Presence {
    pub unsent: Option<Vec<u8>>,
    next_send: Time,
    /// The epoch, stream and sequence number of each member device's newest state.
    newest: Map<DeviceId, (u64, StreamId, u64)>,
}

impl Presence {
    pub fn advance<S: Store>(&mut self, core: &mut Core<S>, group: GroupId) {
        let topic = Topic::Board(group);
        if self.unsent.is_some()
            && core.context.is_due(topic, self.next_send)
            && let Some((epoch, key)) = core.sealing_key(group)
            && let Some(state) = self.unsent.take()
        {
            // The clock keeps rising when the board is closed and opened again.
            let (stream, sequence) = (core.context.stream, core.context.now().0);
            let header = Header { kind: Kind::Presence, epoch, author: core.id, stream, sequence };
            let record = core.seal(&topic, header, 1, &state, &key);
            core.context.send(Request::Presence { group, record });
            self.next_send = core.context.now() + SEND_EVERY;
        }
    }

    pub fn handle_record<S: Store>(
        &mut self,
        core: &mut Core<S>,
        group: GroupId,
        record: &[u8],
    ) -> Option<()> {
        let (topic, record) = (Topic::Board(group), parse_authored(record)?);
        let Header { kind, epoch, author, stream, sequence } = record.header;
        let is_old = self
            .newest
            .get(&author)
            .is_some_and(|newest| epoch < newest.0 || (stream == newest.1 && sequence <= newest.2));
        if kind != Kind::Presence || author == core.id || is_old || Some(epoch) > core.epoch(group) {
            return None;
        }
        core.membership.user_of(&mut core.context, group, author)?;
        let state = unseal(&topic, &record, &core.content_key(group, epoch)?)
            .filter(|_| record.is_signed_for(&topic))?;
        self.newest.insert(author, (epoch, stream, sequence));
        core.context.emit(Event::Presence { group, device: author, state: state.into() });
        Some(())
    }
}
