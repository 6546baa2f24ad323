//! Counting each user's traffic, and shutting out those that the operator has blocked.

use std::collections::BTreeSet;

use tessellate_wire::{Refusal, UserId};

use super::Gateway;
use super::sessions::{Session, Stage};
use crate::context::Context;

impl Gateway {
    pub fn set_blocked_users(&mut self, cx: &mut Context, users: BTreeSet<UserId>) {
        let is_blocked =
            |session: &Session| matches!(session.stage, Stage::Ready { user, .. } if users.contains(&user));
        for id in self.sessions.matching(is_blocked) {
            self.dismiss(cx, id, Refusal::UserBlocked);
        }
        (cx.counters.blocked_users, self.blocked_users) = (users.len(), users);
    }

    /// A session counts its own bytes in between, so that a delivery costs no look-up.
    pub fn count_traffic(&mut self, cx: &mut Context) {
        self.sessions.values_mut().for_each(|session| session.count_traffic(cx));
        cx.heavy_users.age(cx.clock.now);
        cx.heavy_groups.age(cx.clock.now);
    }
}

impl Session {
    pub(super) fn count_traffic(&mut self, cx: &mut Context) {
        if let (Stage::Ready { user, .. }, 1..) = (&self.stage, self.uncounted_bytes) {
            cx.heavy_users.count(*user, std::mem::take(&mut self.uncounted_bytes));
        }
    }
}
