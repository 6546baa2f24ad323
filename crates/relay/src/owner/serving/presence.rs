//! Cursors and selections: never stored, and only the newest from each session is passed on.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use tessellate_storage::Store;
use tessellate_wire::device::ToDevice;
use tessellate_wire::limits::MAX_RECORD_BYTES;
use tessellate_wire::link::Pace;
use tessellate_wire::peer::{Lane, PeerMessage};
use tessellate_wire::record::{Header, Kind};
use tessellate_wire::{GroupId, Refusal, Time, Topic};

use crate::owner::Owner;

const SPACING: Duration = Duration::from_millis(30);

#[derive(Default)]
pub struct Presence {
    /// A change is kept apart from the whole state that it refers to, and follows it.
    newest: BTreeMap<(GroupId, u64, bool), Bytes>,
    sent_at: Time,
}

impl Presence {
    pub fn deadline(&self) -> Option<Time> {
        (!self.newest.is_empty()).then_some(self.sent_at + SPACING)
    }
}

impl<S: Store> Owner<S> {
    pub(super) fn take_presence(
        &mut self,
        session: u64,
        group: GroupId,
        record: Bytes,
    ) -> Result<(), Refusal> {
        if record.len() > MAX_RECORD_BYTES {
            return Err(Refusal::TooLarge {
                what: "a presence record".into(),
                limit: MAX_RECORD_BYTES as u64,
            });
        }
        let is_change = Header::of(&record).is_some_and(|header| header.kind == Kind::PresenceChange);
        self.presence.newest.remove(&(group, session, true));
        self.presence.newest.insert((group, session, is_change), record);
        Ok(())
    }

    pub(in crate::owner) fn spread_presence(&mut self) {
        if self.presence.deadline().is_none_or(|due| due > self.cx.now()) {
            return;
        }
        self.presence.sent_at = self.cx.now();
        for ((group, session, _), record) in std::mem::take(&mut self.presence.newest) {
            let revoked = self.last_revocation(&Topic::Board(group));
            for relay in self.cx.id.relay.others() {
                let owner = self.cx.federation.owner(relay, group.shard());
                if self.cx.peers.round_trip(owner).is_some() {
                    self.cx.send(
                        owner,
                        Lane::Live,
                        &PeerMessage::Presence { group, record: record.clone(), revoked },
                    );
                }
            }
            self.show_presence(group, record, Some(session));
        }
    }

    pub(in crate::owner) fn show_presence(&mut self, group: GroupId, record: Bytes, author: Option<u64>) {
        if record.len() <= MAX_RECORD_BYTES {
            self.audiences.fan_out(
                Topic::Board(group),
                Pace::Droppable,
                author,
                &ToDevice::Presence { group, record },
            );
        }
    }
}
