//! Setting and deleting one key of the board's map, and showing the edits that are postponed.

use serde_json::Value;
use tessellate_sdk::yrs::{ReadTxn, Transact};
use tessellate_sdk::{
    Board, BoardId, Condition, EditId, Error, KeyEdit, KeyOutcome, Postponed, document_of, merge_updates,
};

use super::board::{MAP, confirm_saved, entries};
use super::session::{NotConfirmed, Session, as_unconfirmed, outcome_of};

pub fn key_edit(key: String, value: Option<String>) -> KeyEdit {
    KeyEdit { map: MAP.into(), key, value }
}

pub async fn edit(session: &Session, board_id: BoardId, edit: KeyEdit) -> anyhow::Result<()> {
    let cannot_tell = |cause: anyhow::Error| {
        anyhow::anyhow!("cannot tell what there is to delete, so nothing was changed ({cause})")
    };
    session.check_exists(board_id).await?;
    let board = session.open_board(board_id)?;
    let postpone = || postpone(session, &board, edit.clone(), board.if_unchanged(edit.map_key())?);
    let is_read = match session.read_board(board_id).await.map_err(as_unconfirmed) {
        Ok(Some((_, is_read))) => is_read,
        Ok(None) => return postpone().and(Err(session.not_confirmed()?.into())),
        Err(error) if error.is::<NotConfirmed>() && edit.value.is_none() => return Err(cannot_tell(error)),
        Err(error) if error.is::<NotConfirmed>() => return postpone().and(Err(error)),
        Err(error) => return Err(error),
    };
    // A deletion names the value that it takes, so only a new one has to wait.
    if !is_read && edit.value.is_some() {
        // This fails for a device that may not write.
        board.edit(|_| ())?;
        postpone()?;
        session.confirm(session.read(&board)).await.map_err(as_unconfirmed)?;
    }
    let mut is_synced = board.status()?.is_synced && (is_read || edit.value.is_some());
    let (mut made, update) = make(&board, &edit)?;
    let superseded = board.supersede_postponed(edit.map_key())?;
    // Only a majority shows that there is nothing to delete.
    if made.is_none() && !is_synced && superseded.iter().filter_map(unmade).all(|old| old.value.is_none()) {
        match session.confirm(board.sync()).await.map_err(as_unconfirmed) {
            Err(error) if error.is::<NotConfirmed>() => return Err(cannot_tell(error)),
            synced => synced?,
        }
        (made, is_synced) = (make(&board, &edit)?.0, true);
    }
    confirm_saved(session, &board, made).await?;
    if is_synced { Ok(()) } else { outrank_unread(session, &board, edit, &update).await }
}

/// The entries of the board's map as the postponed edits would leave them.
pub fn entries_after(
    document: &impl ReadTxn,
    postponed: &[Postponed],
) -> serde_json::Result<serde_json::Map<String, Value>> {
    let mut entries = entries(document, MAP)?;
    for edit in postponed.iter().filter_map(unmade) {
        match &edit.value {
            Some(value) => entries.insert(edit.key.clone(), value.as_str().into()),
            None => entries.remove(&edit.key),
        };
    }
    Ok(entries)
}

/// The same for a whole board as one update.
pub fn update_after(board: Vec<u8>, postponed: &[Postponed]) -> anyhow::Result<Vec<u8>> {
    if postponed.is_empty() {
        return Ok(board);
    }
    let document = document_of(board.clone())?;
    let mut transaction = document.transact_mut();
    postponed.iter().filter_map(unmade).for_each(|edit| edit.apply(&mut transaction));
    Ok(merge_updates([&board[..], &transaction.encode_update_v1()])?)
}

fn unmade(postponed: &Postponed) -> Option<&KeyEdit> {
    (!matches!(postponed.condition, Condition::IfLost(_))).then_some(&postponed.edit)
}

/// Also returns its update.
fn make(board: &Board, edit: &KeyEdit) -> Result<(Option<EditId>, Vec<u8>), Error> {
    let (mut update, client) = (Vec::new(), board.outranking_client(edit.map_key())?);
    let made = board.edit(|transaction| {
        edit.apply_as(transaction, client);
        update = transaction.encode_update_v1();
    })?;
    Ok((made, update))
}

fn postpone(session: &Session, board: &Board, edit: KeyEdit, condition: Condition) -> anyhow::Result<()> {
    let ids = vec![format!("{:016x}", rand::random::<u64>())];
    Ok(session.client.postpone(board.id(), Postponed { edit, ids, condition })?)
}

/// A saved edit need not have replaced a value that was unread, and the relays that have just saved it may hold one.
async fn outrank_unread(
    session: &Session,
    board: &Board,
    edit: KeyEdit,
    update: &[u8],
) -> anyhow::Result<()> {
    session.confirm(board.read_relays_in_reach()).await.map_err(as_unconfirmed)?;
    let mut outcome = session.confirm(outcome_of(board, &edit, update)).await.map_err(as_unconfirmed)?;
    if outcome == KeyOutcome::Lost {
        let (made, update) = make(board, &edit)?;
        confirm_saved(session, board, made).await?;
        outcome = session.confirm(outcome_of(board, &edit, &update)).await.map_err(as_unconfirmed)?;
    }
    let KeyOutcome::Contested(contest) = outcome else { return Ok(()) };
    postpone(session, board, edit, Condition::IfLost(contest))?;
    let cause = "a former writer's edit of this key may yet count, and that takes a majority to tell";
    Err(NotConfirmed(cause.into()).into())
}
