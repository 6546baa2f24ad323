//! Presence between relays. A state goes on at once, but only to relays where the board has viewers.
//! Each of those gathers states for its own [tick](super::cursors), so a state waits only once.
//!
//! Whoever gets a patch without its base asks the one that it came from: a viewer its relay, that relay the origin, and
//! the origin the author.

use bytes::Bytes;
use tessellate_storage::Store;
use tessellate_wire::device::ToDevice;
use tessellate_wire::limits::MAX_RECORD_BYTES;
use tessellate_wire::link::Pace;
use tessellate_wire::peer::{Lane, PeerMessage, PresenceMessage};
use tessellate_wire::presence::{BaseName, MAX_ASKED_BASES};
use tessellate_wire::shorthand::name_of;
use tessellate_wire::{BoardId, NodeId, Refusal, RelayId, Topic};

use super::cursors::{Cursors, State};
use crate::beats::Haste;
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
        let malformed = || Refusal::Malformed("this is not a presence record of this device".into());
        let state = State::parse(board, &record, Some(caller.session), waited_ms).ok_or_else(malformed)?;
        match Cursors::author_of(self.audiences.cursors(board).as_deref(), own, state.form) {
            Ok(author) if author == caller.device => {}
            Ok(_) => return Err(malformed()),
            Err(base) => {
                self.audiences.links.reply(caller.session, Pace::Now, &ToDevice::AskPresence { board, base });
                return Ok(());
            }
        }
        let viewed = self.audiences.relays_with_viewers(&Topic::Board(board));
        let is_probe = self.audiences.cursors(board).is_none_or(|cursors| cursors.take_probe(now));
        let elsewhere = self.audiences.viewers_apart_from(board, own, own);
        self.audiences.hold_presence(board, (own, caller.device), state, elsewhere, now);
        for relay in own.others().filter(|relay| is_probe || viewed.contains(*relay)) {
            let (record, revoked) = (record.clone(), self.removal_mark(&Topic::Board(board)));
            // Each relay that has viewers answers a probe with their number.
            let (expects_viewers, viewers_elsewhere) =
                (!is_probe, self.audiences.viewers_apart_from(board, relay, own));
            self.tell(
                relay,
                board,
                PresenceMessage::State {
                    board,
                    record,
                    waited_ms,
                    revoked,
                    expects_viewers,
                    viewers_elsewhere,
                },
            );
        }
        Ok(())
    }

    pub(super) fn send_bases(
        &mut self,
        session: u64,
        board: BoardId,
        bases: &[BaseName],
    ) -> Result<(), Refusal> {
        if bases.len() > MAX_ASKED_BASES {
            return Err(Refusal::TooLarge {
                what: "a question for presence".into(),
                limit: MAX_ASKED_BASES as u64,
            });
        }
        let records = self.audiences.cursors(board).map(|cursors| cursors.answer_viewer(bases));
        if let Some(records) = records.filter(|records| !records.0.is_empty()) {
            let message = ToDevice::Presence { board: name_of(board), records };
            self.audiences.links.reply(session, Pace::Droppable { wait_ms: 0 }, &message);
        }
        Ok(())
    }

    pub(in crate::owner) fn handle_presence(&mut self, from: NodeId, message: PresenceMessage) {
        match message {
            PresenceMessage::State {
                board,
                record,
                waited_ms,
                revoked,
                expects_viewers,
                viewers_elsewhere,
            } => {
                if self.confirm_viewers(from.relay, board, expects_viewers)
                    && record.len() <= MAX_RECORD_BYTES
                    && !self.awaits_revocation(from, &Topic::Board(board), revoked)
                    && let Some(state) = State::parse(board, &record, None, waited_ms)
                {
                    match Cursors::author_of(self.audiences.cursors(board).as_deref(), from.relay, state.form)
                    {
                        Ok(author) => self.audiences.hold_presence(
                            board,
                            (from.relay, author),
                            state,
                            viewers_elsewhere,
                            self.cx.now(),
                        ),
                        Err(base) => self.tell(from.relay, board, PresenceMessage::Ask { board, base }),
                    }
                }
            }
            PresenceMessage::Ask { board, base } => {
                let Some(cursors) = self.audiences.cursors(board) else { return };
                for record in cursors.answer_peer(self.cx.id.relay, from.relay, base, self.cx.now()) {
                    let revoked = self.removal_mark(&Topic::Board(board));
                    let state = PresenceMessage::State {
                        board,
                        record,
                        waited_ms: u8::MAX,
                        revoked,
                        expects_viewers: true,
                        viewers_elsewhere: 0,
                    };
                    self.tell(from.relay, board, state);
                }
            }
            PresenceMessage::Viewers { board, has_viewers, count } => {
                self.audiences.note_viewers(board, from.relay, has_viewers, count)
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
            self.tell_viewers(relay, board);
        }
        has_viewers
    }

    pub(in crate::owner) fn announce_viewers(&mut self) {
        while let Some(board) = self.audiences.newly_viewed.pop() {
            for relay in self.cx.id.relay.others() {
                self.tell_viewers(relay, board);
            }
        }
    }

    fn tell_viewers(&mut self, relay: RelayId, board: BoardId) {
        let count = self.audiences.viewers_here(board);
        self.tell(relay, board, PresenceMessage::Viewers { board, has_viewers: count > 0, count });
    }

    /// It leaves with the next batch.
    fn tell(&mut self, relay: RelayId, board: BoardId, message: PresenceMessage) {
        let owner = self.cx.federation.owner(relay, board.shard());
        if self.cx.peers.round_trip(owner).is_some() {
            // The next state makes up for one that is late.
            let is_state = matches!(message, PresenceMessage::State { .. });
            let haste = if is_state { Haste::Unhurried } else { Haste::Hurried };
            self.cx.send_with(owner, Lane::Live, &PeerMessage::Presence(message), haste);
        }
    }
}
