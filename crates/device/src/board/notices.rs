//! A board's own notices on their way into a log. They wait for no edit, and no edit waits for them.
//!
//! They need no receipts either. If one is lost with a relay, the others ask again.

use bytes::Bytes;
use tessellate_wire::device::Request;
use tessellate_wire::record::{Header, Kind, SnapshotNotice};
use tessellate_wire::{BoardId, StreamId, Time, Topic, encode};

use super::snapshot::Stance;
use crate::Store;
use crate::agenda::doubled;
use crate::context::{Context, Core};
use crate::membership::Host;
use crate::reading::cursor::Arrival;
use crate::timers::FIRST_RETRY;

#[derive(Default)]
pub(super) struct Notices(Vec<Unposted>);

struct Unposted {
    record: Bytes,
    send_at: Time,
    attempts: u32,
}

impl Notices {
    pub fn post_snapshot<S: Store>(
        &mut self,
        core: &mut Core<S>,
        board: BoardId,
        notice: &SnapshotNotice,
        stance: Stance,
    ) {
        let Some(epoch) = core.epoch(board.group) else { return };
        let records: u64 = notice.covers.iter().map(|(_, head)| head.position).fold(0, u64::saturating_add);
        tracing::debug!(?board, ?stance, records, bytes = notice.bytes, "posting a snapshot's notice");
        // It is the same record after a restart, unless the epoch has changed.
        let stream = StreamId([0; 8]);
        let header = Header { kind: Kind::Snapshot, epoch, author: core.id, stream, sequence: stance as u64 };
        self.post(core.sign(&Topic::Board(board), header, &encode(notice)));
    }

    pub fn post(&mut self, record: Bytes) {
        self.0.retain(|unposted| unposted.record != record);
        self.0.push(Unposted { record, send_at: Time(0), attempts: 0 });
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn handle_arrivals(&mut self, arrivals: &[Arrival]) {
        self.0.retain(|unposted| arrivals.iter().all(|arrival| arrival.record != unposted.record));
    }

    /// A new session knows nothing of them.
    pub fn restart(&mut self) {
        self.0.iter_mut().for_each(|unposted| (unposted.send_at, unposted.attempts) = (Time(0), 0));
    }

    /// A reader that is behind may only have yet to reach them, so it repeats none.
    pub fn send<S: Store>(&mut self, context: &mut Context<S>, board: BoardId, is_caught_up: bool) {
        let topic = Topic::Board(board);
        for unposted in self.0.iter_mut().filter(|unposted| is_caught_up || unposted.attempts == 0) {
            if context.is_overdue(topic, unposted.send_at) {
                context.send(Request::Notice { board, record: unposted.record.clone() });
                unposted.attempts = unposted.attempts.saturating_add(1);
                unposted.send_at = context.now() + doubled(context.patience(FIRST_RETRY), unposted.attempts);
                context.agenda.wake(topic, unposted.send_at);
            }
        }
    }
}
