//! What has become of an own edit of a map's key, which was made before the board could be synced.
//!
//! It may have lost to an older value that was unread, and should then be made again. But it must not be made again
//! over what someone wrote after seeing it.

use serde::{Deserialize, Serialize};

use super::block::{Detail, Parent};
use super::ids::{Id, IdSet, Ids};
use super::reader::{MAX_CLIENT, Reader};
use super::state::BoardState;
use super::union::Union;

/// What a date in seconds leaves of a client's 53 bits.
const CLIENTS_PER_S: u64 = 1 << 21;

/// A key of one of the document's root maps.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct MapKey<'a> {
    pub map: &'a str,
    pub key: &'a str,
}

#[derive(Debug, Clone, PartialEq)]
pub enum KeyOutcome {
    /// It is the key's last edit, or has been replaced by someone who saw it.
    Stands,
    /// To a value that was written without knowledge of it.
    Lost,
    /// It loses if undecided edits turn out to count.
    Contested(Contest),
}

/// Names one of the values that a key has had, whatever it says.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct ValueId(Id);

/// See [`BoardState::outranking_client`].
#[derive(Debug, Clone, Copy)]
pub struct Outranking {
    pub client: u64,
    /// The board has a value of the key, if only a deleted one.
    pub knows_key: bool,
}

/// What it takes to tell later whether an edit has lost to undecided ones.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Contest {
    /// `None` if the edit had yet to be made.
    own: Option<Value>,
    /// The key's values that depend on the undecided edits.
    rivals: Vec<Ids>,
    /// The last of them.
    winner: Value,
}

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Value {
    id: Id,
    is_deleted: bool,
}

/// All that a key has held.
#[derive(Default)]
struct Values {
    ids: IdSet,
    last: Option<Value>,
}

impl BoardState {
    /// `None` if the key is empty.
    pub fn value_id(&self, key: MapKey) -> Option<ValueId> {
        self.values_of(key, &[]).last.filter(|last| !last.is_deleted).map(|last| ValueId(last.id))
    }

    /// `own` is the edit's update. If it is empty, the answer is for an edit that would be made now.
    pub fn outcome_of(&self, key: MapKey, own: &[u8], undecided: &[&[u8]]) -> KeyOutcome {
        let now = self.values_of(key, &[]);
        let own = Union::of([own]).ok().and_then(|own| now.edited_by(&own));
        if own.is_some_and(|own| self.is_followed(own, undecided)) {
            return KeyOutcome::Stands;
        }
        let last = now.last.map(|last| last.id);
        if own.zip(last).is_some_and(|(own, last)| own.id != last) {
            return KeyOutcome::Lost;
        }
        let then = if undecided.is_empty() { Values::default() } else { self.values_of(key, undecided) };
        then.last.filter(|winner| Some(winner.id) != last).map_or(KeyOutcome::Stands, |winner| {
            KeyOutcome::Contested(Contest {
                own,
                rivals: then.ids.difference(&now.ids).runs().collect(),
                winner,
            })
        })
    }

    /// A Yjs client whose value of the key beats those that the board has, and older ones that it has yet to read.
    /// Of values that follow no other, Yjs keeps the highest client's. Ordinary clients have 32 bits, and these
    /// begin with their date. `None` if the key has a value with no room above it.
    pub fn outranking_client(&self, key: MapKey, unix_s: u64, random: u64) -> Option<Outranking> {
        let above_known = self.values_of(key, &[]).ids.runs().map(|ids| ids.client + 1).max();
        let least = unix_s.checked_mul(CLIENTS_PER_S)?.max(above_known.unwrap_or(0)).max(1 << 32);
        let client = least.checked_add(random % CLIENTS_PER_S)?;
        (client <= MAX_CLIENT && self.clock_of(client) == 0)
            .then_some(Outranking { client, knows_key: above_known.is_some() })
    }

    /// Whether one of the rivals has won, and nobody has replaced or deleted it, or replaced the own edit.
    pub fn has_lost(&self, key: MapKey, contest: &Contest) -> bool {
        self.values_of(key, &[]).last.is_some_and(|last| {
            contest.rivals.iter().any(|ids| ids.overlaps(&last.id.into()))
                && (!last.is_deleted || last == contest.winner)
                && !contest.own.is_some_and(|own| self.is_followed(own, &[]))
        })
    }

    /// Whether a later value was written by someone who had seen this one as it is. Whoever replaces a value that
    /// it has not seen deleted deletes it in the same update.
    fn is_followed(&self, own: Value, others: &[&[u8]]) -> bool {
        let mut updates = self.updates().chain(others.iter().copied());
        updates.any(|update| {
            Union::of([update]).is_ok_and(|update| {
                update.blocks.iter().any(|block| block.neighbours()[0] == Some(own.id))
                    && !(own.is_deleted && update.deleted.overlaps(own.id.into()))
            })
        })
    }

    fn values_of(&self, key: MapKey, others: &[&[u8]]) -> Values {
        let is_readable = |update: &&[u8]| Reader::new(update).update(drop).is_ok();
        let others: Vec<&[u8]> = others.iter().copied().filter(is_readable).collect();
        let (union, _) = self.gather(&others);
        union.values_under(Parent::Root(key.map), key.key).map_or_else(Values::default, |(ids, id)| Values {
            ids,
            last: Some(Value { id, is_deleted: union.deleted.overlaps(id.into()) }),
        })
    }
}

impl Values {
    /// The value that an update has set, or else deleted.
    fn edited_by(&self, update: &Union) -> Option<Value> {
        let among = |ids: &IdSet, is_deleted| {
            ids.intersection(&self.ids).runs().last().map(|ids| Value { id: ids.last(), is_deleted })
        };
        among(&update.ids(Detail::Length), false).or_else(|| among(&update.deleted, true))
    }
}

#[cfg(all(test, feature = "yrs"))]
mod tests {
    use yrs::{Map, WriteTxn};

    use super::*;
    use crate::{Document, YrsDocument};

    const KEY: MapKey = MapKey { map: "board", key: "price" };

    /// Of values that are set without knowledge of each other, that of the higher client stays.
    fn edit(client: u64, seen: &[&[u8]], value: Option<&str>) -> Vec<u8> {
        let mut document = YrsDocument::new(client);
        seen.iter().for_each(|update| document.apply(update).unwrap());
        let ((), update) = document.edit(|change| {
            let map = change.get_or_insert_map(KEY.map);
            match value {
                Some(value) => _ = map.insert(change, KEY.key, value),
                None => _ = map.remove(change, KEY.key),
            }
        });
        update.unwrap()
    }

    fn board(updates: &[&[u8]]) -> BoardState {
        let mut state = BoardState::default();
        updates.iter().for_each(|update| state.add(update.to_vec().into()).unwrap());
        state
    }

    #[test]
    fn an_edit_has_lost_only_to_a_value_whose_author_had_not_seen_it() {
        let base = &edit(1, &[], Some("base"))[..];
        for value in [Some("own"), None] {
            let own = &edit(5, &[base], value)[..];
            let outcome = |other: &[u8]| board(&[base, own, other]).outcome_of(KEY, own, &[]);
            assert_eq!(outcome(&edit(9, &[base], Some("unread"))), KeyOutcome::Lost);
            assert_eq!(outcome(&edit(9, &[base, own], Some("later"))), KeyOutcome::Stands);
            assert_eq!(outcome(&edit(9, &[base], None)), KeyOutcome::Stands);
        }
    }

    #[test]
    fn a_contested_edit_has_lost_only_while_a_rival_is_the_keys_last_value() {
        let (own, first) = (&edit(5, &[], Some("own"))[..], &edit(8, &[], Some("first"))[..]);
        let second = &edit(9, &[first], Some("second"))[..];
        assert_eq!(board(&[own]).outcome_of(KEY, own, &[&edit(2, &[], Some("loser"))]), KeyOutcome::Stands);
        let KeyOutcome::Contested(contest) = board(&[own]).outcome_of(KEY, own, &[first, second]) else {
            panic!("not contested");
        };
        let has_lost = |others: &[&[u8]]| board(&[&[own], others].concat()).has_lost(KEY, &contest);
        assert!(has_lost(&[first]) && has_lost(&[first, second]) && !has_lost(&[]));
        for (seen, value) in [(own, Some("later")), (first, Some("first")), (first, None)] {
            assert!(!has_lost(&[first, &edit(3, &[seen], value)]), "{value:?}");
        }
    }
}
