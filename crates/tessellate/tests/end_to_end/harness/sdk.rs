//! Devices that are driven through the SDK.

use std::collections::BTreeMap;

use futures_util::future::join_all;
use tessellate_sdk::yrs::{Map, ReadTxn, WriteTxn};
use tessellate_sdk::{Board, Client, EditId, Enrolment, MemoryStorage, Options, Role, generate_recovery_key};

use super::soon;

pub async fn new_user(options: Options) -> Client {
    let enrolment = Enrolment::NewUser(generate_recovery_key());
    let client = Client::create(MemoryStorage::default(), options, enrolment).unwrap();
    soon(client.sync()).await.unwrap();
    client
}

/// New users who are all admins of one new group, each with its board open and synced.
pub async fn team<const N: usize>(options: [Options; N]) -> [(Client, Board); N] {
    let clients = join_all(options.map(new_user)).await;
    let users: Vec<_> = clients.iter().map(Client::user).collect();
    let (group, created) = clients[0].create_group("Team").unwrap();
    soon(created).await.unwrap();
    if N > 1 {
        assert_eq!(soon(group.add(&users[1..], Role::Admin).unwrap()).await.unwrap().left_out, []);
    }
    let team = std::array::from_fn(|index| {
        (clients[index].clone(), clients[index].group(group.id()).open_board().unwrap())
    });
    for (_, board) in &team {
        soon(board.sync()).await.unwrap();
    }
    team
}

#[track_caller]
pub fn set(board: &Board, key: impl ToString, value: &str) -> EditId {
    board
        .edit(|edit| _ = edit.get_or_insert_map("board").insert(edit, key.to_string(), value))
        .unwrap()
        .unwrap()
}

pub fn contents(board: &Board) -> BTreeMap<String, String> {
    let entries = board.read(|document| {
        let map = document.get_map("board")?;
        Some(map.iter(document).map(|(key, value)| (key.into(), value.to_string(document))).collect())
    });
    entries.unwrap().unwrap_or_default()
}
