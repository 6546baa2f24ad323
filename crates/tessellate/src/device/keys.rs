//! `board set` and `board unset`. An edit replaces the value that its device has read, and yields to any other.
//!
//! Of two values for a key whose authors had not seen each other's, Yjs keeps that of the higher client. So the less a
//! device has been able to read, the lower the client that it writes as. No clock has a say.

use std::ops::Range;

use anyhow::{anyhow, ensure};
use tessellate_sdk::yrs::{Map, ReadTxn, Transact, TransactionMut, WriteTxn};
use tessellate_sdk::{Board, BoardId, EditId, Error, KeyEdit, LOW_CLIENTS};

use super::board::{MAP, confirm_saved};
use super::postponed;
use super::session::{NotConfirmed, Session, as_unconfirmed};
use crate::output;

/// For a device that has read no relay.
const UNREAD: Range<u64> = 0..LOW_CLIENTS as u64 / 2;
/// For one that has read too few relays to sync.
const UNSYNCED: Range<u64> = UNREAD.end..LOW_CLIENTS as u64;
/// For replacing a former writer's value that it has read, and may not build on until a majority says that it counts.
const ABOVE_ALL: Range<u64> = 1 << 52..1 << 53;
/// The value by which a draft finds out whether its place would be the key's last.
const PROBE: &str = "\0probe";

/// An edit that was made without a sync.
struct Made {
    id: Option<EditId>,
    /// Sets the key just after the edit and all that builds on that. It is never sent.
    probe: Vec<u8>,
}

pub fn key_edit(key: String, value: Option<String>) -> KeyEdit {
    KeyEdit { map: MAP.into(), key, value }
}

pub fn apply(edit: &KeyEdit, transaction: &mut TransactionMut) {
    let map = transaction.get_or_insert_map(edit.map.as_str());
    match &edit.value {
        Some(value) => _ = map.insert(transaction, edit.key.as_str(), value.as_str()),
        None => _ = map.remove(transaction, &edit.key),
    }
}

pub async fn edit(session: &Session, id: BoardId, edit: KeyEdit) -> anyhow::Result<()> {
    session.check_exists(id).await?;
    let (board, is_read) = match session.read_board(id).await.map_err(as_unconfirmed) {
        Ok(Some(read)) => read,
        Ok(None) => return keep(session, id, edit, session.not_confirmed()?.into()).await,
        Err(error) if error.is::<NotConfirmed>() => return keep(session, id, edit, error).await,
        Err(error) => return Err(error),
    };
    if !(is_read && board.status()?.is_synced) {
        let made = make(session, &board, &edit, is_read).await?;
        if made.id.is_some() {
            return confirm(session, &board, &edit, made).await.inspect_err(|error| note_rule(error, &edit));
        }
        // Only a majority shows that there is nothing to delete.
        match session.confirm(board.sync()).await.map_err(as_unconfirmed) {
            Err(error) if error.is::<NotConfirmed>() => return Err(cannot_tell(error)),
            synced => synced?,
        }
    }
    let made = postponed::replace(session, id, &edit, |replaced| {
        board.edit(|transaction| postponed::apply_and_mark(&edit, replaced, transaction))
    })?;
    confirm_saved(session, &board, made).await
}

/// For a device that cannot tell by the deadline whether it is in the group.
async fn keep(session: &Session, id: BoardId, edit: KeyEdit, cause: anyhow::Error) -> anyhow::Result<()> {
    let board = session.client.open_board(id)?;
    note_rule(&cause, &edit);
    let is_kept = match board.takes_edits()? {
        true => make(session, &board, &edit, false).await?.id.is_some(),
        false => postponed::keep(session, &board, edit)?,
    };
    Err(if is_kept { cause } else { cannot_tell(cause) })
}

async fn make(session: &Session, board: &Board, edit: &KeyEdit, is_read: bool) -> anyhow::Result<Made> {
    let mut client = unused_client(board, if is_read { UNSYNCED } else { UNREAD })?;
    let mut probe = probe_after(board, edit, client)?;
    // At the deadline the edit must still be kept.
    let undecided = if is_read { session.confirm(board.undecided_updates()).await.ok() } else { None };
    let undecided = undecided.unwrap_or_default();
    let is_contested = !undecided.is_empty() && !is_last(board, edit, &probe, &undecided)?;
    if is_contested {
        client = unused_client(board, ABOVE_ALL)?;
        probe = probe_after(board, edit, client)?;
    }
    let id = postponed::replace(session, board.id(), edit, |replaced| {
        let ((), update) = board.draft(client, &[])?.edit(|transaction| {
            // A deletion alone has no rank.
            if is_contested && edit.value.is_none() {
                apply(&KeyEdit { value: Some(String::new()), ..edit.clone() }, transaction);
            }
            postponed::apply_and_mark(edit, replaced, transaction);
        });
        update.map(|update| board.apply_early_update(update)).transpose()
    })?;
    Ok(Made { id, probe })
}

/// The relays that save the edit may hold a value that it yields to. The command has read that by then, and replaces it.
async fn confirm(session: &Session, board: &Board, edit: &KeyEdit, made: Made) -> anyhow::Result<()> {
    confirm_saved(session, board, made.id).await?;
    session.confirm(board.read_relays_in_reach()).await.map_err(as_unconfirmed)?;
    let undecided = session.confirm(board.undecided_updates()).await.map_err(as_unconfirmed)?;
    if edit.value.is_none() {
        let draft = board.draft(0, &slices(&undecided))?;
        let has_value = value_of(&draft.doc().transact(), edit).is_some();
        ensure!(!has_value, "the value that this device had read is deleted, but the key has another by now");
    } else if !is_last(board, edit, &made.probe, &undecided)? {
        let again = make(session, board, edit, true).await?;
        confirm_saved(session, board, again.id).await?;
    }
    Ok(())
}

/// The next one is unused too, for its probe.
fn unused_client(board: &Board, clients: Range<u64>) -> Result<u64, Error> {
    let used = board.read(|document| document.state_vector())?;
    let is_used = |client| used.get(&tessellate_sdk::yrs::ClientID::new(client)) > 0;
    let mut drawn = std::iter::repeat_with(|| rand::random_range(clients.start..clients.end - 1));
    Ok(drawn.find(|client| !is_used(*client) && !is_used(client + 1)).expect("the draws never end"))
}

fn probe_after(board: &Board, edit: &KeyEdit, client: u64) -> Result<Vec<u8>, Error> {
    let probe = KeyEdit { value: Some(PROBE.into()), ..edit.clone() };
    let ((), update) = board.draft(client + 1, &[])?.edit(|transaction| apply(&probe, transaction));
    Ok(update.expect("it has set a key"))
}

/// Whether the probe's edit has lost to no value, but for those whose authors had seen it.
fn is_last(board: &Board, edit: &KeyEdit, probe: &[u8], undecided: &[Vec<u8>]) -> Result<bool, Error> {
    let draft = board.draft(0, &[slices(undecided), vec![probe]].concat())?;
    let value = value_of(&draft.doc().transact(), edit);
    Ok(value == Some(PROBE.into()))
}

fn value_of(document: &impl ReadTxn, edit: &KeyEdit) -> Option<tessellate_sdk::yrs::Out> {
    document.get_map(edit.map.as_str())?.get(document, &edit.key)
}

fn slices(updates: &[Vec<u8>]) -> Vec<&[u8]> {
    updates.iter().map(Vec::as_slice).collect()
}

fn note_rule(error: &anyhow::Error, edit: &KeyEdit) {
    if error.is::<NotConfirmed>() && edit.value.is_some() {
        output::note("note: if the key has a value that this device has not read, that one stays");
    }
}

fn cannot_tell(cause: anyhow::Error) -> anyhow::Error {
    anyhow!("cannot tell what there is to delete, so nothing was changed ({cause})")
}
