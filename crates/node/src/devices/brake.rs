//! Slowing the devices that send in bulk while another relay cannot keep up.
//!
//! Two relays save an edit, so nothing else ties writers to the slowest. Its readers would lag without end.
//! Nobody is slowed below a rate far above typing, so one slow operator cannot throttle ordinary use.

use std::collections::{BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use tessellate_relay::SessionId;

const LEAST_BYTES_PER_S: f64 = 2e6;
const SMALL_READ_BYTES: usize = 4_000;

#[derive(Default)]
pub struct Brake {
    is_on: bool,
    /// Connections that are left unread, and until when.
    held: BTreeSet<(Instant, SessionId)>,
}

impl Brake {
    /// Queues the connections that may be read again.
    pub fn release(&mut self, now: Instant, is_on: bool, unread: &mut VecDeque<SessionId>) {
        self.is_on = is_on;
        while self.held.first().is_some_and(|(until, _)| !is_on || *until <= now) {
            unread.extend(self.held.pop_first().map(|(_, session)| session));
        }
    }

    /// Whether a connection must wait after a read of this size.
    pub fn hold(&mut self, now: Instant, session: SessionId, bytes: usize) -> bool {
        self.is_on
            && bytes > SMALL_READ_BYTES
            && self.held.insert((now + Duration::from_secs_f64(bytes as f64 / LEAST_BYTES_PER_S), session))
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.held.first().map(|(until, _)| *until)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_bulk_waits_and_only_while_a_peer_lags() {
        let (mut brake, mut unread, start) = (Brake::default(), VecDeque::new(), Instant::now());
        let [typist, importer, uploader] = [1, 2, 3].map(SessionId);
        assert!(!brake.hold(start, uploader, 100_000));
        brake.release(start, true, &mut unread);
        assert!(!brake.hold(start, typist, 400));
        assert!(brake.hold(start, uploader, 100_000) && brake.hold(start, importer, 20_000));
        brake.release(start + Duration::from_millis(20), true, &mut unread);
        assert_eq!(unread, [importer]);
        brake.release(start + Duration::from_millis(21), false, &mut unread);
        assert_eq!((unread, brake.deadline()), ([importer, uploader].into(), None));
    }
}
