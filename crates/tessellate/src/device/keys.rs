//! Setting and deleting one key of the board's map, and showing the edits that are postponed.

use serde_json::Value;
use tessellate_sdk::yrs::{ReadTxn, Transact};
use tessellate_sdk::{Board, BoardId, Client, Condition, KeyEdit, Postponed, document_of, merge_updates};

use super::board::{MAP, confirm_saved, entries};
use super::session::{NotConfirmed, Session, as_unconfirmed};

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
    session.client.check_unmoved(board_id)?;
    // A deletion names the value that it takes, so only a new one has to wait.
    if !is_read && edit.value.is_some() {
        // This fails for a device that may not write.
        board.edit(|_| ())?;
        postpone()?;
        session.confirm(session.read(&board)).await.map_err(as_unconfirmed)?;
    }
    let is_informed = edit.value.is_none() || session.read_relays_that_can_save(&board).await?;
    // A deadline that passes during a download leaves that open too.
    if session.confirm(board.is_undecided(edit.map_key())).await.unwrap_or(true) {
        board.edit(|_| ())?;
        postpone()?;
        let cause = "a former writer's edit of this key may yet count, and that takes a majority to tell";
        return Err(NotConfirmed(cause.into()).into());
    }
    let is_synced = board.status()?.is_synced && is_read;
    let make = || board.edit(|transaction| edit.apply(transaction));
    let mut made = make()?;
    let superseded = board.supersede_postponed(edit.map_key())?;
    // Only a majority shows that there is nothing to delete.
    if made.is_none() && !is_synced && superseded.iter().filter_map(unmade).all(|old| old.value.is_none()) {
        match session.confirm(board.sync()).await.map_err(as_unconfirmed) {
            Err(error) if error.is::<NotConfirmed>() => return Err(cannot_tell(error)),
            synced => synced?,
        }
        made = make()?;
    }
    board.supersede_refused(edit.map_key())?;
    confirm_saved(session, &board, made).await?;
    if is_informed { Ok(()) } else { confirm_shown(session, &board, &edit).await }
}

/// The relays that have saved the edit came after it was made, and may have held another value.
async fn confirm_shown(session: &Session, board: &Board, edit: &KeyEdit) -> anyhow::Result<()> {
    session.confirm(board.read_relays_in_reach()).await.map_err(as_unconfirmed)?;
    let shown = board.read(|document| entries(document, MAP))??;
    anyhow::ensure!(
        shown.get(&edit.key).and_then(Value::as_str) == edit.value.as_deref(),
        "the edit is saved, but another edit of this key has won; run the command again to replace that"
    );
    Ok(())
}

/// The edits that an export of the board needs on top, oldest first.
pub fn unsent_edits(client: &Client, board: &Board, with_refused: bool) -> anyhow::Result<Vec<KeyEdit>> {
    let refused = if with_refused { board.refused_values(MAP)? } else { Vec::new() };
    Ok(refused.into_iter().chain(client.postponed(board.id())?.iter().filter_map(unmade).cloned()).collect())
}

/// The entries of the board's map as these edits would leave them.
pub fn entries_after(
    document: &impl ReadTxn,
    edits: &[KeyEdit],
) -> serde_json::Result<serde_json::Map<String, Value>> {
    let mut entries = entries(document, MAP)?;
    for edit in edits {
        match &edit.value {
            Some(value) => entries.insert(edit.key.clone(), value.as_str().into()),
            None => entries.remove(&edit.key),
        };
    }
    Ok(entries)
}

/// The same for a whole board as one update.
pub fn update_after(board: Vec<u8>, edits: &[KeyEdit]) -> anyhow::Result<Vec<u8>> {
    if edits.is_empty() {
        return Ok(board);
    }
    let document = document_of(board.clone())?;
    let mut transaction = document.transact_mut();
    let mut shown = entries(&transaction, MAP)?;
    for edit in edits {
        // A value that shows already keeps its id, by which an import ends its refusal.
        if shown
            .remove(&edit.key)
            .is_none_or(|value| value.as_str() != edit.value.as_deref() || edit.value.is_none())
        {
            edit.apply(&mut transaction);
        }
    }
    Ok(merge_updates([&board[..], &transaction.encode_update_v1()])?)
}

pub fn unmade(postponed: &Postponed) -> Option<&KeyEdit> {
    (!matches!(postponed.condition, Condition::Never(_))).then_some(&postponed.edit)
}

fn postpone(session: &Session, board: &Board, edit: KeyEdit, condition: Condition) -> anyhow::Result<()> {
    let ids = vec![format!("{:016x}", rand::random::<u64>())];
    Ok(session.client.postpone(board.id(), Postponed { edit, ids, condition })?)
}
