//! Bounding what all sessions together have yet to read. Each has a limit too, but a user can open any number.

use std::cmp::Reverse;

use super::Gateway;
use crate::context::Context;

/// A session with no more suffers nothing for it.
pub const HARMLESS_BYTES: usize = 64 << 10;
const MAX_UNREAD_BYTES: usize = 1 << 30;
/// Summing takes a look at every session, so it waits until this much more has been queued.
const SUMMED_EVERY_BYTES: usize = 64 << 20;

impl Gateway {
    pub(super) fn bound_backlogs(&mut self, cx: &mut Context) {
        if self.sessions.unsummed_bytes >= SUMMED_EVERY_BYTES {
            self.sum_backlogs(cx);
        }
    }

    /// Live records can be read from the logs instead. An answer cannot be dropped, so the sessions are closed that
    /// are furthest behind with theirs, for the pace at which they read.
    pub(super) fn sum_backlogs(&mut self, cx: &mut Context) {
        self.sessions.unsummed_bytes = 0;
        let unread = self.sessions.iter().map(|(_, session)| session.unread());
        self.has_long_backlogs = unread.sum::<usize>() > MAX_UNREAD_BYTES;
        if !self.has_long_backlogs {
            return;
        }
        let mut behind: Vec<_> = (self.sessions.iter())
            .map(|(id, one)| (id, one.answered_bytes.min(one.unread()), one.lately_read(cx.now())))
            .filter(|(_, unread, _)| *unread > HARMLESS_BYTES)
            .collect();
        let mut total: usize = behind.iter().map(|(_, unread, _)| unread).sum();
        behind.sort_by_key(|(_, unread, read)| Reverse(unread / (1 + read / HARMLESS_BYTES)));
        for (id, unread, _) in behind {
            if total > MAX_UNREAD_BYTES {
                total -= unread;
                self.close(cx, id);
            }
        }
    }
}
