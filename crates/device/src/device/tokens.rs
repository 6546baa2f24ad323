//! Keeping an admission token that works. The device says when to ask the app for one, and keeps the best.
//!
//! A relay checks the token only when a session begins. It is replaced before it expires all the same, so that
//! a failover does not wait for the app's server.

use std::time::Duration;

use tessellate_wire::Time;
use tessellate_wire::admission::AdmissionToken;

use super::Device;
use crate::agenda::{doubled, jittered};
use crate::timers::{TOKEN_PAUSE, TOKEN_WITHIN};
use crate::{Connectivity, Document, Store};

/// A token that lasts longer is renewed as if it did not, which bounds the timer.
const LONGEST_LIFE_S: u64 = 7 * 24 * 3600;

#[derive(Default)]
pub(super) struct Renewal {
    /// When to ask next. While `is_asking`, that is when to give up on the answer.
    pub ask_at: Option<Time>,
    is_asking: bool,
    /// When a relay's refusal may lead to a request. Backing off never puts off a renewal.
    not_before: Time,
    /// Answers since the device was last online with a good token.
    retries: u32,
    /// Since the last answer.
    was_refused: bool,
    /// Relays would only turn the device away, so it does not dial.
    pub awaits_first: bool,
}

impl Renewal {
    /// Relays have taken the token, so a later refusal begins with short pauses.
    pub fn handle_online(&mut self) {
        self.retries = 0;
    }

    /// A relay has turned the token down.
    pub fn handle_refusal(&mut self) {
        self.was_refused = true;
        if !self.is_asking {
            self.ask_at = self.ask_at.min(Some(self.not_before));
        }
    }
}

impl<S: Store, D: Document> Device<S, D> {
    /// For a driver that can get tokens. It then calls [`Device::take_token_request`] before each turn ends.
    pub fn renew_tokens(&mut self) {
        self.renewal.ask_at = Some(self.core.context.now());
        self.renewal.awaits_first = self.core.context.config.token.is_none();
    }

    /// Whether to ask the app for a token now. The answer goes to [`Device::offer_token`].
    pub fn take_token_request(&mut self) -> bool {
        let (renewal, now) = (&mut self.renewal, self.core.context.now());
        let is_due = renewal.ask_at.is_some_and(|at| at <= now);
        if is_due {
            (renewal.ask_at, renewal.is_asking) = (Some(now + TOKEN_WITHIN), true);
        }
        is_due
    }

    /// Takes the token unless the present one is better. `None` says that the app could not get one.
    pub fn offer_token(&mut self, offered: Option<AdmissionToken>) {
        let is_offline = self.connectivity() == Connectivity::Offline;
        let held = &self.core.context.config.token;
        // A device that is shut out cannot learn that other keys sign tokens now, so it cannot judge either token.
        let is_shut_out = is_offline && self.renewal.was_refused;
        let is_better = is_shut_out || self.expiry_of(&offered) >= self.expiry_of(held);
        if offered.is_some() && offered != *held && is_better {
            self.core.context.config.token = offered;
            if is_offline {
                self.reconnect_now();
            }
        }
        let expiry = self.expiry_of(&self.core.context.config.token);
        let (context, renewal) = (&mut self.core.context, &mut self.renewal);
        let left_s = expiry.saturating_sub(context.calendar.best_guess()).min(LONGEST_LIFE_S);
        let (now, retries) = (context.now(), if is_offline || left_s == 0 { renewal.retries } else { 0 });
        let not_before = now + jittered(doubled(TOKEN_PAUSE, retries), &mut context.rng);
        // Dates are whole seconds, so the last one may have all but passed.
        let renew_at =
            left_s.checked_sub(1).map(|left_s| now + TOKEN_PAUSE.max(Duration::from_secs(left_s) * 2 / 3));
        *renewal = Renewal {
            ask_at: renew_at.or(Some(not_before)),
            not_before,
            retries: retries.saturating_add(1),
            ..Renewal::default()
        };
    }

    /// In Unix seconds. Zero for a token that never admits this user.
    fn expiry_of(&self, token: &Option<AdmissionToken>) -> u64 {
        let keys = self.federation().admission_keys();
        let valid = token.as_ref().filter(|token| token.admitting_key(keys, self.user(), 0).is_some());
        valid.map_or(0, |token| token.grant.expires_unix_s.unwrap_or(u64::MAX))
    }
}
