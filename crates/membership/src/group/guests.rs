//! All the secrets' seats that a device is trying in one group.
//!
//! Each asks for its Welcome. Relays serve a session one page and one turn at a time, so only one of those that have a
//! seat follows the epochs. A guest that ends leaves its keys behind.

use tessellate_group::{ContentKey, EpochValue, Error, Member, Reason};
use tessellate_wire::epoch::{Epoch, LeafProof};
use tessellate_wire::{DeviceId, GroupId, Hash, Time};

use super::Context;
use super::guest::{Guest, Verdict, Way};
use super::joining::ATTEMPTS_BELIEVED;
use super::replica::Replica;
use crate::Host;
use crate::account::Account;

#[derive(Default)]
pub(super) struct Guests {
    /// The first is the one that acts.
    pub all: Vec<Guest>,
    /// The user's own secrets that have been tried.
    pub spent: Vec<DeviceId>,
    /// What earlier seats held, until the device's own has taken it.
    pub keys: Vec<(u64, ContentKey)>,
}

impl Guests {
    pub fn get(&self, way: Way) -> Option<&Guest> {
        self.all.iter().find(|guest| guest.way == way)
    }

    pub fn is_any_seated(&self) -> bool {
        self.all.iter().any(Guest::is_seated)
    }

    pub fn acting_replica(&mut self) -> Option<&mut Replica> {
        self.all.first_mut().filter(|guest| guest.is_seated())?.replica.as_mut()
    }

    pub fn try_own_secrets(&mut self, account: &Account, group: GroupId) {
        for secret in account.secrets() {
            if self.get(Way::Own(secret)).is_none() && !self.spent.contains(&secret) {
                let guest = |seat| Guest::new(Way::Own(secret), group, seat, account.identity());
                self.all.extend(account.seat_of(secret).map(guest));
            }
        }
    }

    /// Whether this secret is known to be no way in.
    pub fn is_in_vain(&self, secret: DeviceId) -> bool {
        self.spent.contains(&secret) || self.get(Way::Own(secret)).is_some_and(|guest| !is_hopeful(guest))
    }

    pub fn is_any_hopeful(&self) -> bool {
        self.all.iter().any(is_hopeful)
    }

    pub fn end(&mut self, host: &mut dyn Host, is_over: impl Fn(&Guest) -> bool) {
        for mut guest in self.all.extract_if(.., |guest| is_over(guest)) {
            guest.stand_down(host);
            self.keys.extend(guest.keys());
            if let Way::Own(secret) = guest.way {
                self.spent.push(secret);
            }
        }
    }

    /// See [`Guest::vouches_for`].
    pub fn vouch_for(&mut self, way: Way, own: &Member) -> bool {
        self.all.iter_mut().any(|guest| guest.way == way && guest.vouches_for(own))
    }

    /// Whether this is the Welcome that gave a waiting guest its seat.
    pub fn await_welcome(&self, value: &EpochValue) -> bool {
        self.all.iter().any(|guest| guest.awaited_seat_in(value) == Some(value.header.epoch))
    }

    /// Returns a chapter that is needed first, with the proof of a seat that may fetch it.
    pub fn handle_welcome(&mut self, value: &EpochValue, newest: u64) -> Option<(Hash, LeafProof)> {
        let mut missing = None;
        for guest in &mut self.all {
            if let Err(Error::ChapterMissing(wanted)) = guest.handle_welcome(value, newest) {
                let is_own = guest.awaited_seat_in(value) == Some(value.header.epoch);
                if is_own || missing.is_none() {
                    missing = Some((wanted, guest.proof.clone()));
                }
                guest.denials = 0;
            }
        }
        missing
    }

    pub fn handle_epochs(&mut self, host: &dyn Host, epochs: &[Epoch], newest: u64) {
        self.all.iter_mut().for_each(|guest| guest.handle_epochs(host, epochs, newest));
    }

    pub fn handle_trimmed(&mut self, first: u64) {
        for guest in &mut self.all {
            self.keys.extend(guest.keys());
            guest.handle_trimmed(first);
        }
        self.keys.dedup();
    }

    pub fn ask_again(&mut self, host: &mut dyn Host) {
        self.all.iter_mut().enumerate().for_each(|(place, guest)| guest.ask_again(host, place == 0));
    }

    /// Returns when to be called again, or the way that has proved dead. `is_informed` says that the relay's denials
    /// can be believed.
    pub fn let_in(
        &mut self,
        context: &mut Context,
        is_informed: bool,
    ) -> Result<Option<Time>, (Way, Reason)> {
        self.all.iter_mut().for_each(|guest| guest.handle_date(context.host.date()));
        self.all.sort_by_key(|guest| (!guest.can_commit(), !guest.is_seated()));
        let mut deadline = None;
        for (place, guest) in self.all.iter_mut().enumerate() {
            let verdict = match guest.way {
                _ if guest.is_seated() && place == 0 => guest.advance(context),
                _ if guest.is_seated() => continue,
                Way::Link(_) if is_informed && guest.denials >= ATTEMPTS_BELIEVED => {
                    Verdict::Refused(Reason::BadInvite)
                }
                _ if guest.replica.is_none() => guest.follow(context.host),
                _ => continue,
            };
            match verdict {
                Verdict::Waiting(at) => deadline = deadline.or(at),
                Verdict::Refused(reason) => return Err((guest.way, reason)),
            }
        }
        Ok(deadline)
    }
}

fn is_hopeful(guest: &Guest) -> bool {
    guest.can_commit() || guest.denials < ATTEMPTS_BELIEVED
}
