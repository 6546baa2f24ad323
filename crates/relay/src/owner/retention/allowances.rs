//! How much each user may add at this node in a month.
//!
//! Groups outlive their members and snapshots merge everyone's edits, so what is stored cannot be put down to
//! users. What is added can. An allowance refills steadily, so nobody is shut out for good.
//!
//! Another relay's gateway could name any user. So what comes through one has accounts of its own.

use std::time::Duration;

use tessellate_storage::Store;
use tessellate_wire::admission::{AdmissionToken, Holder};
use tessellate_wire::budget::Budget;
use tessellate_wire::limits::FRAGMENT_BYTES;
use tessellate_wire::record::Header;
use tessellate_wire::{GroupId, Hash, Map, Refusal, RelayId, Time, Topic, UserId};

use super::usage::{COUNTING_STEP_BYTES, NEGLIGIBLE_BYTES};
use crate::epochs::Caller;
use crate::owner::Shared;
use crate::owner::timers::{LONGEST_DEBT, MONTH};
use crate::rows::{Table, parse};

/// In an inbox with fewer records, senders are not told apart.
const SMALL_INBOX_RECORDS: u64 = 1_000;
/// An inbox with more is being flooded, and each record counts this many times.
const FLOODED_INBOX_RECORDS: u64 = 200_000;
const FLOODED_WEIGHT: u64 = 200;
const MAX_INVITATION_BYTES: usize = 512;
/// A device's name goes to its own user's inbox, with a credential that grows with its chain.
const MAX_LABEL_BYTES: usize = 8192;
/// A device keeps about half as much. Each record counts as at least 512 bytes, since its signature is checked.
const HANDED_IN_BYTES_PER_MONTH: u64 = 2 << 20;
const KEYS_RECORDS_PER_MONTH: u64 = 200_000;
/// Most users write a little every few seconds, and looking one up again costs more than storing the edit.
const KEPT_FOR_SWEEPS: u8 = 4;
/// Before an account's key: the nanoseconds of its allowance that were spent while the node had no agreed date.
const UNDATED: [u8; 32] = [0; 32];
const DATED_PER_SWEEP: usize = 1024;

/// Users who have written lately.
#[derive(Default)]
pub struct Allowances(Map<Payer, Writing>);

struct Writing {
    is_spent: bool,
    uncounted_bytes: u64,
    idle_sweeps: u8,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Payer {
    user: UserId,
    /// The relay whose gateway speaks for the user, unless it is this one.
    through: Option<RelayId>,
}

#[derive(Clone, Copy)]
enum Account {
    Bytes,
    Groups,
    KeysRecords,
    InvitationsTo(UserId),
    HandedInTo(GroupId),
    /// Of a token with this limit, which stands in the user's place.
    NewUsers(u32),
}

impl Allowances {
    pub fn charge_records(
        &mut self,
        shared: &mut Shared<impl Store>,
        caller: Caller,
        topic: Topic,
        count: u64,
        bytes: usize,
    ) -> Result<(), Refusal> {
        let user = Payer::of(shared, caller);
        // A user can always change who is a member, and must be able to tell those whom it adds, and its devices apart.
        let free_bytes =
            if topic == Topic::Inbox(caller.user) { MAX_LABEL_BYTES } else { MAX_INVITATION_BYTES };
        let is_invitation = matches!(topic, Topic::Inbox(recipient)
            if bytes as u64 <= count * free_bytes as u64 && shared.record_count(Topic::Keys(recipient)) > 0);
        let is_invitation = is_invitation
            || matches!(topic, Topic::Lifts(group)
                if bytes as u64 <= count * free_bytes as u64 && shared.embargoes(group).oldest().is_some());
        // What is remembered may have been judged by a wrong date, so a refusal takes a second look.
        if !is_invitation && self.writing(shared, user).is_spent && is_spent(shared, user, Account::Bytes) {
            return Err(refusal(shared, "what one user may store in a month"));
        }
        if let Topic::Keys(_) = topic {
            if is_spent(shared, user, Account::KeysRecords) {
                return Err(refusal(shared, "a user's key packages in a month"));
            }
            spend(shared, user, Account::KeysRecords, count);
        } else if let Topic::Inbox(recipient) = topic {
            charge_invitations(
                shared,
                user,
                recipient,
                count.max(bytes.div_ceil(MAX_INVITATION_BYTES) as u64),
            )?;
        }
        let writing = self.writing(shared, user);
        (writing.uncounted_bytes, writing.idle_sweeps) = (writing.uncounted_bytes + bytes as u64, 0);
        if writing.uncounted_bytes >= COUNTING_STEP_BYTES {
            let bytes = writing.uncounted_bytes;
            self.0.remove(&user);
            spend(shared, user, Account::Bytes, bytes);
        }
        Ok(())
    }

    /// The keys that [`Allowances::charge_records`] reads for an edit.
    pub fn rows_to_charge(
        &self,
        shared: &Shared<impl Store>,
        caller: Caller,
    ) -> impl Iterator<Item = Vec<u8>> {
        Some(Payer::of(shared, caller))
            .filter(|user| !self.0.contains_key(user))
            .into_iter()
            .flat_map(Payer::rows)
    }

    pub fn rows_to_settle(&self) -> impl Iterator<Item = Vec<u8>> {
        let due = self.0.iter().filter(|(_, writing)| writing.uncounted_bytes >= NEGLIGIBLE_BYTES);
        due.flat_map(|(user, _)| user.rows())
    }

    pub fn settle(&mut self, shared: &mut Shared<impl Store>) {
        date_debts(shared);
        for (user, writing) in std::mem::take(&mut self.0) {
            if writing.uncounted_bytes >= NEGLIGIBLE_BYTES {
                spend(shared, user, Account::Bytes, writing.uncounted_bytes);
            } else if !writing.is_spent && writing.idle_sweeps < KEPT_FOR_SWEEPS {
                self.0.insert(user, Writing { idle_sweeps: writing.idle_sweeps + 1, ..writing });
            }
        }
    }

    fn writing(&mut self, shared: &mut Shared<impl Store>, user: Payer) -> &mut Writing {
        let is_spent = !self.0.contains_key(&user) && is_spent(shared, user, Account::Bytes);
        self.0.entry(user).or_insert(Writing { is_spent, uncounted_bytes: 0, idle_sweeps: 0 })
    }
}

/// A device's proofs in a group. This allowance does not refill.
pub fn charge_proofs(
    shared: &mut Shared<impl Store>,
    caller: Caller,
    group: GroupId,
    amount: u64,
    limit: u64,
) -> Result<(), Refusal> {
    let key = Payer::of(shared, caller).key(&[b"p", &group.0[..], &caller.device.0].concat());
    let spent = Table::Allowances.get(&shared.store, &key).unwrap_or(0) + amount;
    if spent > limit {
        return Err(Refusal::Quota("a removed writer's proofs".into()));
    }
    Table::Allowances.put(&mut shared.store, &key, &spent);
    Ok(())
}

/// A viewer could otherwise fill its group's quota with copies of old edits. A large edit may be far larger than the
/// allowance, so each of its fragments counts as a small record the first time.
pub fn charge_handed_in(
    shared: &mut Shared<impl Store>,
    caller: Caller,
    group: GroupId,
    header: &Header,
    mut bytes: usize,
) -> Result<(), Refusal> {
    let (user, account) = (Payer::of(shared, caller), Account::HandedInTo(group));
    if is_spent(shared, user, account) {
        return Err(refusal(shared, "the edits that one viewer may hand in in a month"));
    }
    let key = user.key(&[b"f", &group.0[..], &header.author.0, &header.stream.0].concat());
    if bytes > FRAGMENT_BYTES && Table::Allowances.get(&shared.store, &key) < Some(header.sequence) {
        Table::Allowances.put(&mut shared.store, &key, &header.sequence);
        bytes = 0;
    }
    spend(shared, user, account, (bytes as u64).max(HANDED_IN_BYTES_PER_MONTH / 4096));
    Ok(())
}

pub fn charge_group(shared: &mut Shared<impl Store>, caller: Caller) -> Result<(), Refusal> {
    let user = Payer::of(shared, caller);
    if is_spent(shared, user, Account::Groups) {
        return Err(refusal(shared, "the groups that one user may create in a month"));
    }
    spend(shared, user, Account::Groups, 1);
    Ok(())
}

/// A user counts once, so those whom a token has admitted at this node stay admitted when it runs out.
/// Returns whether this one has counted now.
pub fn charge_token(
    shared: &mut Shared<impl Store>,
    token: &AdmissionToken,
    user: UserId,
) -> Result<bool, Refusal> {
    let Holder::UsersPerMonth { limit, .. } = token.grant.holder else { return Ok(false) };
    let payer = Payer { user: UserId(Hash::of("tessellate token", token).0), through: None };
    let (account, counted) = (Account::NewUsers(limit), payer.key(&[b"a", &user.0[..]].concat()));
    let is_new = Table::Allowances.get::<()>(&shared.store, &counted).is_none();
    if is_new {
        if is_spent(shared, payer, account) {
            return Err(refusal(shared, "the users that one token may admit in a month"));
        }
        spend(shared, payer, account, 1);
        Table::Allowances.put(&mut shared.store, &counted, &());
    }
    Ok(is_new)
}

/// Only the sender is ever refused, so one user cannot close another's inbox.
fn charge_invitations(
    shared: &mut Shared<impl Store>,
    sender: Payer,
    recipient: UserId,
    count: u64,
) -> Result<(), Refusal> {
    let (records, account) =
        (shared.record_count(Topic::Inbox(recipient)), Account::InvitationsTo(recipient));
    if records >= SMALL_INBOX_RECORDS {
        if is_spent(shared, sender, account) {
            return Err(refusal(shared, "invitations from one user to another in a month"));
        }
        spend(
            shared,
            sender,
            account,
            count * if records < FLOODED_INBOX_RECORDS { 1 } else { FLOODED_WEIGHT },
        );
    }
    Ok(())
}

/// By this machine's clock alone, a debt that was paid long ago may seem to stand. That is no reason to give up.
fn refusal(shared: &Shared<impl Store>, quota: &str) -> Refusal {
    match shared.cx.calendar.agreed_unix_s() {
        Some(_) => Refusal::Quota(quota.into()),
        None => Refusal::Later { retry_ms: 1000 },
    }
}

fn is_spent(shared: &Shared<impl Store>, user: Payer, account: Account) -> bool {
    let (key, now) = (account.key(user), calendar_time(shared.cx.clock.unix_s));
    let mut budget = eased_budget(shared, &key, account);
    if !shared.are_debts_dated {
        budget.spend_time(now, undated_ns(shared, &key));
    }
    // The allowance has refilled a little since it ran out, but that must be enough for one more.
    let one = MONTH.div_f64(limit(shared, account) as f64);
    !budget.wait(now, MONTH.saturating_sub(one)).is_zero()
}

fn spend(shared: &mut Shared<impl Store>, user: Payer, account: Account, amount: u64) {
    let key = account.key(user);
    let (row, limit) = (limit_key(&key), limit(shared, account));
    if shared.cx.calendar.agreed_unix_s().is_some()
        && Table::Allowances.get(&shared.store, &row) != Some(limit)
    {
        let eased = eased_budget(shared, &key, account);
        Table::Allowances.put(&mut shared.store, &key, &eased);
        Table::Allowances.put(&mut shared.store, &row, &limit);
    }
    let share = (amount as f64 / limit as f64).min(2.0);
    spend_time(shared, &key, MONTH.mul_f64(share).as_nanos() as u64);
}

/// Until the date is agreed the debt is kept apart, so that no wrong date is stored.
fn spend_time(shared: &mut Shared<impl Store>, key: &[u8], cost_ns: u64) {
    let Some(unix_s) = shared.cx.calendar.agreed_unix_s() else {
        shared.are_debts_dated = false;
        let debt_ns = undated_ns(shared, key).saturating_add(cost_ns);
        return Table::Allowances.put(&mut shared.store, &[&UNDATED, key].concat(), &debt_ns);
    };
    let mut budget = budget(shared, key);
    budget.spend_time(calendar_time(unix_s), cost_ns);
    Table::Allowances.put(&mut shared.store, key, &budget);
}

fn undated_ns(shared: &Shared<impl Store>, key: &[u8]) -> u64 {
    Table::Allowances.get(&shared.store, &[&UNDATED, key].concat()).unwrap_or(0)
}

fn date_debts(shared: &mut Shared<impl Store>) {
    if shared.are_debts_dated || shared.cx.calendar.agreed_unix_s().is_none() {
        return;
    }
    let first = Table::Allowances.key(&UNDATED);
    let end = [&first[..], &[u8::MAX; 33]].concat();
    let rows = shared.store.scan(&first[..]..&end[..], DATED_PER_SWEEP);
    shared.are_debts_dated = rows.len() < DATED_PER_SWEEP;
    for (row_key, row) in rows {
        shared.store.delete(&row_key);
        spend_time(shared, &row_key[first.len()..], parse(&row));
    }
}

fn limit(shared: &Shared<impl Store>, account: Account) -> u64 {
    let limits = &shared.cx.limits;
    let limit = match account {
        Account::Bytes => limits.user_bytes_per_month,
        Account::Groups => limits.user_groups_per_month,
        Account::KeysRecords => KEYS_RECORDS_PER_MONTH,
        Account::HandedInTo(_) => HANDED_IN_BYTES_PER_MONTH,
        Account::NewUsers(limit) => limit.into(),
        Account::InvitationsTo(_) => limits.invitations_per_month,
    };
    limit.max(1)
}

fn budget(shared: &Shared<impl Store>, key: &[u8]) -> Budget {
    let now = shared.cx.calendar.agreed_unix_s().map(calendar_time);
    let is_sound = |budget: &Budget| now.is_none_or(|now| budget.wait(now, LONGEST_DEBT).is_zero());
    Table::Allowances.get(&shared.store, key).filter(is_sound).unwrap_or_default()
}

/// The same under the present limit.
fn eased_budget(shared: &Shared<impl Store>, key: &[u8], account: Account) -> Budget {
    let (stored, now) = (budget(shared, key), shared.cx.calendar.agreed_unix_s().map(calendar_time));
    let Some(now) = now.filter(|now| !stored.wait(*now, Duration::ZERO).is_zero()) else { return stored };
    // A debt is stored as a time, in which a higher limit would pay off more.
    let (earlier, limit) =
        (Table::Allowances.get::<u64>(&shared.store, &limit_key(key)), limit(shared, account));
    let Some(earlier) = earlier.filter(|earlier| *earlier < limit) else { return stored };
    let (mut eased, debt) = (Budget::default(), stored.wait(now, Duration::ZERO));
    eased.spend_time(now, debt.mul_f64(earlier as f64 / limit as f64).as_nanos() as u64);
    eased
}

/// Of the row with the limit under which an account was last spent from.
fn limit_key(account: &[u8]) -> Vec<u8> {
    [account, b"limit"].concat()
}

/// Unlike the core's own clock, it goes on across restarts.
fn calendar_time(unix_s: u64) -> Time {
    Time(unix_s.saturating_mul(1_000_000))
}

impl Payer {
    fn rows(self) -> [Vec<u8>; 2] {
        let key = Account::Bytes.key(self);
        [Table::Allowances.key(&key), Table::Allowances.key(&limit_key(&key))]
    }

    fn of(shared: &Shared<impl Store>, caller: Caller) -> Payer {
        let gateway = shared.audiences.links.gateway_of(caller.session);
        Payer {
            user: caller.user,
            through: gateway.map(|node| node.relay).filter(|relay| *relay != shared.cx.id.relay),
        }
    }

    fn key(self, account: &[u8]) -> Vec<u8> {
        [&self.user.0[..], account, self.through.map(u8::from).as_slice()].concat()
    }
}

impl Account {
    fn key(self, user: Payer) -> Vec<u8> {
        match self {
            Account::Bytes => user.key(b"b"),
            Account::Groups => user.key(b"g"),
            Account::NewUsers(_) => user.key(b"u"),
            // Stores may have a plain count under `k`.
            Account::KeysRecords => user.key(b"r"),
            Account::HandedInTo(group) => user.key(&[b"h", &group.0[..]].concat()),
            Account::InvitationsTo(recipient) => user.key(&[b"i", &recipient.0[..]].concat()),
        }
    }
}
