//! How fast each user may change a group.
//!
//! A change costs seconds, and a user may be ten minutes in debt. An intent beyond that waits: refusing it would
//! take an epoch too. The accounts are in the roster and run on the epochs' dates, so committers and relays agree
//! on them, and no committer can exempt itself.

use tessellate_wire::UserId;

use super::{Draft, Roster};
use crate::error::require;
use crate::revocation::chain;
use crate::{Action, Error, Intent, KeyPackage, Role};

const MOST_DEBT_S: u64 = 600;
/// What a user may owe on top for getting keys back, so that the rotations of one copy of a store cannot keep another
/// copy waiting. It covers a reset, and sharing the keys that this skipped.
const MENDING_DEBT_S: u64 = 60;
/// And on top of that for seating a device that its recovery key has started, which no thief of a device can spend.
const RECOVERY_DEBT_S: u64 = 60;
/// Of each intent of a viewer or an editor.
const INTENT_COST_S: u64 = 10;
/// Of all that an admin or a link's holders ask in one epoch, so that onboarding is not slowed.
const EPOCH_COST_S: u64 = 1;
/// A reset can make every other member ask for a new leaf.
const RESET_COSTS: u64 = 3;
/// Pays for the intents whose authors have no right to ask. No key has this id.
const OUTSIDERS: UserId = UserId([0; 32]);

/// Whose allowance an intent draws on.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Payer {
    user: UserId,
    /// It is an admin or a link, and pays by the epoch.
    pub asks_in_bulk: bool,
}

impl Payer {
    pub fn is_outsider(&self) -> bool {
        self.user == OUTSIDERS
    }

    fn cost_s(&self) -> u64 {
        if self.asks_in_bulk { EPOCH_COST_S } else { INTENT_COST_S }
    }
}

impl Roster {
    pub fn payer(&self, intent: &Intent) -> Payer {
        let user = match (self.seat(intent.author()), intent.action()) {
            (Some(seat), _) => Some(seat.user),
            // Nobody must be able to spend another's allowance.
            _ if !self.admits(intent) => None,
            (_, Action::Join { pass, .. } | Action::JoinPardoned { pass, .. }) => {
                match self.seat(pass.leaf) {
                    Some(link) => return Payer { user: link.user, asks_in_bulk: true },
                    None => None,
                }
            }
            (_, Action::AddDevice(package)) => Some(package.credential.user),
            // Its author may have been revoked again since the pardon.
            (_, Action::Readmit { package: KeyPackage { credential, .. }, .. }) => {
                self.trusts(credential.user, &chain(credential)).then_some(credential.user)
            }
            _ => None,
        };
        self.payer_of(user.unwrap_or(OUTSIDERS))
    }

    /// How many seconds from the date `unix_s` the intent must wait for its payer's allowance.
    pub fn wait_s(&self, payer: Payer, intent: &Intent, unix_s: u64) -> u64 {
        let mends_keys = intent.action().is_rejoin() || matches!(intent.action(), Action::ShareKeys(_));
        let extra_s = match mends_keys {
            _ if self.seats_recovered_device(payer, intent) => MENDING_DEBT_S + RECOVERY_DEBT_S,
            true => MENDING_DEBT_S,
            false => 0,
        };
        let wait_s = self.overdraft_s(payer, unix_s).saturating_sub(extra_s);
        if wait_s > 0 && self.frees_a_seat(intent) { 0 } else { wait_s }
    }

    /// Whether a member's device that a recovery key has started asks for its seat.
    pub fn seats_recovered_device(&self, payer: Payer, intent: &Intent) -> bool {
        matches!(intent.action(), Action::AddDevice(package) | Action::Readmit { package, .. }
            if package.is_of_recovery_key() && self.seat(intent.author()).is_none() && !payer.is_outsider())
    }

    /// If not, no intent must wait.
    pub fn has_spent_allowances(&self, unix_s: u64) -> bool {
        let users = self.extension().into_iter().flat_map(|extension| extension.spent_until.keys());
        users.copied().any(|user| self.overdraft_s(Payer { user, asks_in_bulk: false }, unix_s) > 0)
    }

    /// Such an intent never waits, or a thief could put off its own revocation by spending its user's allowance.
    /// There can be no more of them than there were adds, so one that is going to be refused does not count.
    /// Nor does a revocation that another user brings, which may be turned away. Relays bring only those in force.
    pub fn frees_a_seat(&self, intent: &Intent) -> bool {
        self.intended_removal(intent).is_some_and(|removal| !removal.seats.is_empty())
            && !(self.is_hearsay(intent) && self.seat(intent.author()).is_some())
            && !self.supersedes(intent)
    }

    fn payer_of(&self, user: UserId) -> Payer {
        Payer { user, asks_in_bulk: self.role(user) == Some(Role::Admin) }
    }

    fn overdraft_s(&self, payer: Payer, unix_s: u64) -> u64 {
        (self.debt_s(payer, unix_s) + payer.cost_s()).saturating_sub(MOST_DEBT_S)
    }

    fn debt_s(&self, payer: Payer, unix_s: u64) -> u64 {
        let until = self.extension().and_then(|extension| extension.spent_until.get(&payer.user));
        until.filter(|until| is_near(**until, unix_s)).map_or(0, |until| until.saturating_sub(unix_s))
    }
}

impl Draft<'_> {
    /// After an error the draft is unchanged.
    pub(super) fn charge(&mut self, intent: &Intent, is_turned_away: bool) -> Result<(), Error> {
        let is_in_own_reset = self.is_reset
            && intent.author() == self.committer
            && intent.action().is_rejoin()
            && !std::mem::replace(&mut self.has_rejoined_free, true);
        if self.rules < 3 || is_in_own_reset {
            return Ok(());
        }
        let payer = self.before.payer(intent);
        if !(payer.asks_in_bulk && self.charged.contains(&payer)) {
            let wait_s = match is_turned_away {
                false => self.roster.wait_s(payer, intent, self.unix_s),
                true => self.roster.overdraft_s(payer, self.unix_s),
            };
            require(wait_s == 0, "a user changes the group too often")?;
            match self.roster.seats_recovered_device(payer, intent) {
                true => self.add_debt(payer, payer.cost_s()),
                false => self.spend(payer, payer.cost_s()),
            }
        }
        if is_turned_away && self.before.seat(intent.author()).is_none() && payer.asks_in_bulk {
            self.charge_refused_join(payer.user);
        }
        Ok(())
    }

    /// Seats bound the joins that succeed. Nothing else would bound the outcomes of those that do not.
    pub(super) fn charge_refused_join(&mut self, link: UserId) {
        let payer = Payer { user: link, asks_in_bulk: true };
        self.spend(payer, INTENT_COST_S);
        self.charged.remove(&payer);
        self.has_refused_a_join = true;
    }

    pub(super) fn charge_reset(&mut self) -> Result<(), Error> {
        let Some(seat) = self.before.seat(self.committer) else { return Ok(()) };
        let payer = self.before.payer_of(seat.user);
        require(
            self.roster.overdraft_s(payer, self.unix_s) <= MENDING_DEBT_S,
            "a user resets the group too often",
        )?;
        self.spend(payer, RESET_COSTS * payer.cost_s());
        Ok(())
    }

    pub(super) fn close_settled_accounts(&mut self) {
        if let Some(extension) = &mut self.roster.standing.extension {
            extension.spent_until.retain(|_, until| is_near(*until, self.unix_s));
        }
    }

    fn spend(&mut self, payer: Payer, cost_s: u64) {
        // Removals add nothing to a full debt.
        let is_full = self.roster.debt_s(payer, self.unix_s) >= MOST_DEBT_S + MENDING_DEBT_S;
        self.add_debt(payer, if is_full { 0 } else { cost_s });
    }

    fn add_debt(&mut self, payer: Payer, cost_s: u64) {
        let debt_s = self.roster.debt_s(payer, self.unix_s) + cost_s;
        if let Some(extension) = &mut self.roster.standing.extension {
            extension.spent_until.insert(payer.user, self.unix_s.saturating_add(debt_s));
        }
        self.charged.insert(payer);
    }
}

/// The margin is wider than committers can move the date. A debt beyond it dates from a time when most relays'
/// clocks were wrong, and must not last.
fn is_near(spent_until: u64, unix_s: u64) -> bool {
    spent_until.abs_diff(unix_s) < 2 * MOST_DEBT_S
}
