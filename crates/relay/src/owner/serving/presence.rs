//! Presence between relays. A state goes on at once, but only to relays where the board has viewers.
//! Each of those gathers states for its own [tick](super::cursors), so a state waits only once.

use bytes::Bytes;
use tessellate_storage::Store;
use tessellate_wire::limits::MAX_RECORD_BYTES;
use tessellate_wire::peer::{Lane, PeerMessage, PresenceMessage};
use tessellate_wire::{BoardId, NodeId, Refusal, RelayId, Topic};

use super::cursors::State;
use crate::epochs::Caller;
use crate::owner::shared::Shared;

impl<S: Store> Shared<S> {
    pub(super) fn take_presence(
        &mut self,
        caller: Caller,
        board: BoardId,
        record: Bytes,
        waited_ms: u8,
    ) -> Result<(), Refusal> {
        if record.len() > MAX_RECORD_BYTES {
            return Err(Refusal::TooLarge {
                what: "a presence record".into(),
                limit: MAX_RECORD_BYTES as u64,
            });
        }
        let (now, own) = (self.cx.now(), self.cx.id.relay);
        let state = State::parse(record.clone(), own, Some(caller.session), waited_ms)
            .filter(|state| state.header.author == caller.device)
            .ok_or_else(|| Refusal::Malformed("this is not a presence record of this device".into()))?;
        let viewed = self.audiences.relays_with_viewers(&Topic::Board(board));
        let is_probe = self.audiences.cursors(board).is_none_or(|cursors| cursors.take_probe(now));
        self.audiences.hold_presence(board, state, now);
        for relay in own.others().filter(|relay| is_probe || viewed.contains(*relay)) {
            let (record, revoked) = (record.clone(), self.removal_mark(&Topic::Board(board)));
            let expects_viewers = viewed.contains(relay);
            self.tell(
                relay,
                board,
                PresenceMessage::State { board, record, waited_ms, revoked, expects_viewers },
            );
        }
        Ok(())
    }

    pub(in crate::owner) fn handle_presence(&mut self, from: NodeId, message: PresenceMessage) {
        match message {
            PresenceMessage::State { board, record, waited_ms, revoked, expects_viewers } => {
                if self.confirm_viewers(from.relay, board, expects_viewers)
                    && record.len() <= MAX_RECORD_BYTES
                    && !self.awaits_revocation(from, &Topic::Board(board), revoked)
                    && let Some(state) = State::parse(record, from.relay, None, waited_ms)
                {
                    self.audiences.hold_presence(board, state, self.cx.now());
                }
            }
            PresenceMessage::Viewers { board, has_viewers } => {
                self.audiences.note_viewers(board, from.relay, has_viewers)
            }
        }
    }

    /// Whether the board has viewers here. A relay that has expected otherwise is told.
    pub(in crate::owner) fn confirm_viewers(
        &mut self,
        relay: RelayId,
        board: BoardId,
        is_expected: bool,
    ) -> bool {
        let has_viewers = self.audiences.has_viewers(board);
        if has_viewers != is_expected {
            self.tell(relay, board, PresenceMessage::Viewers { board, has_viewers });
        }
        has_viewers
    }

    pub(in crate::owner) fn announce_viewers(&mut self) {
        while let Some(board) = self.audiences.newly_viewed.pop() {
            for relay in self.cx.id.relay.others() {
                self.tell(relay, board, PresenceMessage::Viewers { board, has_viewers: true });
            }
        }
    }

    /// It leaves with the next batch.
    fn tell(&mut self, relay: RelayId, board: BoardId, message: PresenceMessage) {
        let owner = self.cx.federation.owner(relay, board.shard());
        if self.cx.peers.round_trip(owner).is_some() {
            self.cx.send(owner, Lane::Live, &PeerMessage::Presence(message));
        }
    }
}
