//! The users that an operator has shut out of its relay. Each node keeps the list, and compares it with its siblings'.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};

use serde::{Deserialize, Serialize};
use tessellate_trust::toml_file;
use tessellate_wire::federation::NodeInfo;
use tessellate_wire::{Hash, UserId};

use crate::mailbox::{Input, Mailbox};
use crate::timers::COMPARE_BLOCKLISTS_EVERY;
use crate::{Home, files};

/// A node that starts or leaves hears from this many, since one of them may have been away too.
const SIBLINGS_AT_FIRST: usize = 3;

/// Copies merge in any order, since the later ruling on a user wins. An unblocked user stays, to outrank old copies,
/// until its room is needed.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Blocklist {
    users: BTreeMap<UserId, Ruling>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Ruling {
    unix_ms: u64,
    is_blocked: bool,
}

impl Blocklist {
    /// Blocked or unblocked. The whole list has to fit in one call.
    pub const MOST_USERS: usize = 20_000;

    /// The ruling outranks the one that this copy has, even if the clock is behind.
    pub fn rule(&mut self, user: UserId, is_blocked: bool, unix_ms: u64) -> anyhow::Result<()> {
        let (earlier, most) = (self.users.get(&user), Blocklist::MOST_USERS);
        anyhow::ensure!(
            earlier.is_some() || self.users.values().filter(|ruling| ruling.is_blocked).count() < most,
            "a relay's blocklist holds at most {most} users"
        );
        let unix_ms = earlier.map_or(unix_ms, |earlier| unix_ms.max(earlier.unix_ms.saturating_add(1)));
        self.users.insert(user, Ruling { unix_ms, is_blocked });
        self.make_room();
        Ok(())
    }

    pub fn merge(&mut self, other: &Blocklist) {
        for (user, theirs) in &other.users {
            self.users.entry(*user).and_modify(|ours| *ours = *theirs.max(ours)).or_insert(*theirs);
        }
        self.make_room();
    }

    /// Forgets those that were unblocked longest ago.
    fn make_room(&mut self) {
        let unblocked = self.users.iter().filter(|(_, ruling)| !ruling.is_blocked);
        let by_age = BTreeSet::from_iter(unblocked.map(|(user, ruling)| (*ruling, *user)));
        let excess = self.users.len().saturating_sub(Blocklist::MOST_USERS);
        by_age.into_iter().take(excess).for_each(|(_, user)| _ = self.users.remove(&user));
    }

    pub fn blocked(&self) -> BTreeSet<UserId> {
        self.users.iter().filter(|(_, ruling)| ruling.is_blocked).map(|(user, _)| *user).collect()
    }

    pub(crate) fn digest(&self) -> Hash {
        Hash::of("tessellate blocklist", self)
    }

    pub fn save(&self, path: &Path) -> anyhow::Result<()> {
        files::replace(path, toml::to_string(self)?.as_bytes())
    }

    /// It is empty if there is no file.
    pub fn load(path: &Path) -> anyhow::Result<Blocklist> {
        Ok(path.exists().then(|| toml_file::read(path, toml_file::parse)).transpose()?.unwrap_or_default())
    }
}

/// A node's own copy.
pub struct Keeper {
    dir: PathBuf,
    mailbox: Mailbox,
    lists: Mutex<Lists>,
}

struct Lists {
    in_force: Blocklist,
    stored: Hash,
}

impl Keeper {
    /// Call it before devices can connect, so that the core hears of the list first.
    pub fn open(dir: &Path, mailbox: Mailbox) -> anyhow::Result<Arc<Keeper>> {
        let in_force = Blocklist::load(&dir.join(files::BLOCKLIST))?;
        mailbox.post(Input::BlockedUsers(in_force.blocked()));
        let lists = Mutex::new(Lists { stored: in_force.digest(), in_force });
        Ok(Arc::new(Keeper { dir: dir.to_owned(), mailbox, lists }))
    }

    pub fn list(&self) -> Blocklist {
        self.lists().in_force.clone()
    }

    /// The news is in force even if it cannot be stored.
    pub fn merge(&self, other: &Blocklist) -> anyhow::Result<()> {
        let Lists { in_force, stored } = &mut *self.lists();
        in_force.merge(other);
        if in_force.digest() != *stored {
            self.mailbox.post(Input::BlockedUsers(in_force.blocked()));
            in_force.save(&self.dir.join(files::BLOCKLIST))?;
            *stored = in_force.digest();
        }
        Ok(())
    }

    /// For as long as the process lives. An empty list is no reason to stop, since it may be the one that is behind.
    pub fn keep_comparing(self: Arc<Self>) -> std::io::Result<()> {
        let compare = move || {
            let mut siblings = SIBLINGS_AT_FIRST;
            while let Ok(home) = self.mailbox.ask(Input::Home) {
                self.compare(&home, siblings);
                std::thread::sleep(COMPARE_BLOCKLISTS_EVERY);
                siblings = 1;
            }
        };
        std::thread::Builder::new().name("blocklist".into()).spawn(compare).map(drop)
    }

    /// For a node that leaves for good, and may have the only copy.
    pub fn hand_over(&self, home: &Home) {
        if !self.is_empty() {
            self.compare(home, SIBLINGS_AT_FIRST);
        }
    }

    /// Calls siblings in a random order, until so many have answered.
    fn compare(&self, home: &Home, answers: usize) {
        let caller = home.caller();
        let mut siblings: Vec<&NodeInfo> =
            caller.nodes().iter().filter(|node| node.number != home.id.number).collect();
        siblings.sort_by_cached_key(|_| files::random::<8>());
        let exchange = |sibling: &NodeInfo| {
            let Some(theirs) = caller.fetch_blocklist(sibling, &self.list())? else { return Ok(()) };
            self.merge(&theirs).unwrap_or_else(|error| tracing::error!("{error:#}"));
            caller.offer_blocklist(sibling, &self.list())
        };
        siblings.into_iter().flat_map(exchange).take(answers).for_each(drop);
        // A list that could not be stored is tried again.
        _ = self.merge(&Blocklist::default());
    }

    fn is_empty(&self) -> bool {
        self.lists().in_force.users.is_empty()
    }

    fn lists(&self) -> MutexGuard<'_, Lists> {
        self.lists.lock().expect("nothing panics under this lock")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_unblocked_user_makes_room_in_a_full_list() {
        let user = |number: usize| UserId(Hash::of("user", &number).0);
        let blocked = Ruling { unix_ms: 1, is_blocked: true };
        let mut list =
            Blocklist { users: (1..=Blocklist::MOST_USERS).map(|number| (user(number), blocked)).collect() };
        assert!(list.rule(user(0), true, 2).is_err());
        list.rule(user(1), false, 3).unwrap();
        let mut siblings = list.clone();
        list.rule(user(0), true, 4).unwrap();
        siblings.merge(&list);
        assert!(
            siblings == list
                && list.users.len() == Blocklist::MOST_USERS
                && list.blocked().contains(&user(0))
        );
    }

    #[test]
    fn the_later_ruling_wins_in_any_order_and_with_a_clock_that_went_back() {
        let (user, mut blocked) = (UserId([1; 32]), Blocklist::default());
        blocked.rule(user, true, 5_000).unwrap();
        let mut unblocked = blocked.clone();
        unblocked.rule(user, false, 1_000).unwrap();
        assert_eq!(blocked.blocked(), [user].into());
        for (mut ours, theirs) in [(blocked.clone(), &unblocked), (unblocked.clone(), &blocked)] {
            ours.merge(theirs);
            assert_eq!((ours.blocked(), ours.digest()), ([].into(), unblocked.digest()));
        }
    }

    #[test]
    fn a_full_list_fits_in_a_call_and_refuses_only_further_users() {
        let (user, mut list) = (|nth: usize| UserId(Hash::of("user", &nth).0), Blocklist::default());
        (0..Blocklist::MOST_USERS).for_each(|nth| list.rule(user(nth), true, 1 << 41).unwrap());
        assert!(list.rule(user(usize::MAX), true, 0).is_err() && list.rule(user(0), false, 0).is_ok());
        assert!(serde_json::to_vec(&list).unwrap().len() < tessellate_wire::limits::MAX_MESSAGE_BYTES / 2);
    }
}
