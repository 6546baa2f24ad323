//! Edits of a key that wait outside the outbox: a former member's, which may have been added again, and those that
//! earlier releases have left. They are made once the board is synced.
//!
//! A backup of the home holds them too, so the board records which have been made.

use tessellate_sdk::yrs::{Map, ReadTxn, Transact, TransactionMut, WriteTxn};
use tessellate_sdk::{Board, BoardId, Error, KeyEdit, Postponed, Seen};

use super::keys::apply;
use super::session::Session;

/// The board's map of the ids of those that have been made, or replaced by an edit that has.
const MADE: &str = "tessellate/postponed";

/// Returns whether the edit would change anything.
pub fn keep(session: &Session, board: &Board, edit: KeyEdit) -> Result<bool, Error> {
    let (mut all, value) = (session.client.postponed(board.id())?, value_id(board, &edit)?);
    let mut ids = take_replaced(&mut all, &edit);
    if edit.value.is_none() && value.is_none() && ids.is_empty() {
        return Ok(false);
    }
    ids.push(format!("{:016x}", rand::random::<u64>()));
    all.push(Postponed { edit, ids, seen: Some(Seen::of(value)) });
    session.client.set_postponed(board.id(), &all).map(|()| true)
}

/// Drops the postponed edit of a key once a `later` one is made. `make` gets the ids that it has to mark.
pub fn replace<T>(
    session: &Session,
    id: BoardId,
    later: &KeyEdit,
    make: impl FnOnce(&[String]) -> Result<T, Error>,
) -> Result<T, Error> {
    let mut all = session.client.postponed(id)?;
    let ids = take_replaced(&mut all, later);
    let made = make(&ids)?;
    if !ids.is_empty() {
        session.client.set_postponed(id, &all)?;
    }
    Ok(made)
}

fn take_replaced(all: &mut Vec<Postponed>, later: &KeyEdit) -> Vec<String> {
    let is_replaced = |old: &mut Postponed| (&old.edit.map, &old.edit.key) == (&later.map, &later.key);
    all.extract_if(.., is_replaced).flat_map(|old| old.ids).collect()
}

pub fn apply_and_mark(edit: &KeyEdit, ids: &[String], transaction: &mut TransactionMut) {
    apply(edit, transaction);
    for id in ids {
        transaction.get_or_insert_map(MADE).insert(transaction, id.as_str(), true);
    }
}

/// Makes the board's, or keeps them as refused and returns why. `sync` is how its sync has ended.
pub fn make(session: &Session, board: &Board, sync: Result<(), Error>) -> Result<Option<Error>, Error> {
    let mut due = Vec::new();
    for postponed in session.client.postponed(board.id())? {
        due.extend(is_due(board, &postponed)?.then_some(postponed));
    }
    let make_all =
        |change: &mut TransactionMut| due.iter().for_each(|it| apply_and_mark(&it.edit, &it.ids, change));
    // What has made one needless may be another's unsaved edit.
    let refusal = match sync.and_then(|()| board.edit(make_all)).and_then(|_| board.rely_on_content()) {
        Err(cause @ (Error::NotMember | Error::ReadOnly | Error::TurnedDown(_))) => {
            board.keep_as_refused(|change| due.iter().for_each(|it| apply(&it.edit, change)))?;
            (!due.is_empty()).then_some(cause)
        }
        made => made.map(|_| None)?,
    };
    session.client.set_postponed(board.id(), &[]).map(|()| refusal)
}

fn is_due(board: &Board, Postponed { edit, ids, seen }: &Postponed) -> Result<bool, Error> {
    let is_made = board.read(|document| {
        document.get_map(MADE).zip(ids.last()).is_some_and(|(made, id)| made.contains_key(document, id))
    })?;
    let value = value_id(board, edit)?;
    Ok(!is_made && seen.as_ref().is_none_or(|seen| seen.includes(value)))
}

/// The client and clock of the key's value. `yrs` shows them only in what a deletion takes.
fn value_id(board: &Board, edit: &KeyEdit) -> Result<Option<(u64, u32)>, Error> {
    let draft = board.draft(0, &[])?;
    let mut transaction = draft.doc().transact_mut();
    apply(&KeyEdit { value: None, ..edit.clone() }, &mut transaction);
    let mut deleted = transaction.delete_set().iter();
    Ok(deleted.find_map(|(client, clocks)| Some((client.get(), clocks.iter().next()?.start))))
}
