//! Remembering refusals, and leaving a relay that keeps refusing. It may be lying or wrongly set up, whatever reason it gives.

use std::time::Duration;

use tessellate_wire::ids::RELAYS;
use tessellate_wire::{BoardId, Map, Refusal, Time};

use crate::context::Context;
use crate::link::Trouble;
use crate::timers::REFUSED_FOR;
use crate::{EditState, Event, Store};

/// How long refusals have put one request off, since it last succeeded.
#[derive(Debug, Default, Clone, Copy)]
pub(crate) struct PutOff(Duration);

impl PutOff {
    /// Returns when to try again.
    pub fn add<S: Store>(&mut self, context: &mut Context<S>, refusal: &Refusal, failures: u32) -> Time {
        let retry_at = context.retry_time(Some(refusal), failures);
        self.0 += retry_at - context.now();
        if self.0 >= REFUSED_FOR {
            context.report(Trouble::Stuck);
        }
        retry_at
    }
}

/// The latest refusals that nothing has outdated yet.
#[derive(Default)]
pub(crate) struct StandingRefusals {
    /// Since the device was last connected.
    pub by_relay: [Option<Box<Refusal>>; RELAYS],
    pub by_board: Map<BoardId, Refusal>,
}

impl StandingRefusals {
    pub fn note(&mut self, event: &Event) {
        let standing = event.board().and_then(|board| self.by_board.get(&board));
        match event {
            Event::Dismissed { node, refusal } => {
                self.by_relay[node.relay.index()] = Some(refusal.clone().into())
            }
            Event::Connectivity(now) if *now != crate::Connectivity::Offline => {
                self.by_relay = Default::default()
            }
            Event::Throttled { board, refusal } => _ = self.by_board.insert(*board, refusal.clone()),
            Event::Edits { board, state: EditState::Saved, .. } | Event::AttachmentSaved { board, .. }
                if !matches!(standing, None | Some(Refusal::Outdated { .. })) =>
            {
                _ = self.by_board.remove(board)
            }
            Event::Synced { board } if !matches!(standing, Some(Refusal::Quota(_) | Refusal::DiskFull)) => {
                _ = self.by_board.remove(board)
            }
            _ => {}
        }
    }
}
