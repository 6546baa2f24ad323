//! One user calls the SDK in a seeded order, while its connection, its role and its process come and go.
//!
//! Whatever a flush confirmed must reach a newcomer, and whatever was on disk or refused must be in the export.

use std::time::Duration;

use rand::{RngExt, SeedableRng};
use tessellate_sdk::yrs::{Map, ReadTxn, WriteTxn};
use tessellate_sdk::{BlobId, Board, Client, Enrolment, Group, Role, SqliteStorage, generate_recovery_key};
use tessellate_wire::Rng;
use tokio::time::timeout;

use crate::harness::{Relays, copy_folder, new_user, soon, team};

const SEEDS: u64 = 8;
const LIVES: usize = 4;
const STEPS: usize = 14;
/// How long a step waits for a flush. Any length will do, since only a flush that ends makes a claim.
const MOMENT: Duration = Duration::from_millis(400);

/// The keys and attachments that were made, and how many of the first of each a flush has confirmed.
#[derive(Default)]
struct Ledger {
    keys: Vec<String>,
    attachments: Vec<BlobId>,
    saved: (usize, usize),
}

async fn assert_holds(board: &Board, keys: &[String], attachments: &[BlobId], what: &str) {
    let has = |key: &&String| {
        let found =
            board.read_with_refused(|doc| doc.get_map("board").is_some_and(|map| map.contains_key(doc, key)));
        found.unwrap()
    };
    assert_eq!(keys.iter().find(|key| !has(key)), None, "{what}");
    for attachment in attachments {
        assert_eq!(
            soon(board.attachment(*attachment)).await.map(|content| content.len()),
            Ok(30_000),
            "{what}"
        );
    }
}

async fn give(group: &Group, user: &Client, role: Option<Role>) {
    let is_member = group.members().unwrap().iter().any(|member| member.user == user.user());
    let change = match (is_member, role) {
        (false, Some(role)) => group.add(&[user.user()], role),
        (true, Some(role)) => group.set_role(user.user(), role),
        (true, None) => group.remove(user.user()),
        (false, None) => return,
    };
    soon(change.unwrap()).await.unwrap();
}

async fn play(relays: &Relays, seed: u64) {
    let mut rng = Rng::seed_from_u64(seed);
    let home = |life: usize| relays.path(&format!("{seed}-{life}"));
    let [(_ann, hers)] = team([relays.options(0)]).await;
    let enrolment = Enrolment::NewUser(generate_recovery_key());
    let mut bob =
        Client::create(SqliteStorage::open(home(0)).unwrap(), relays.options(1), enrolment).unwrap();
    soon(bob.sync()).await.unwrap();
    give(hers.group(), &bob, Some(Role::Editor)).await;
    soon(bob.group(hers.group().id()).joined()).await.unwrap();

    let mut ledger = Ledger::default();
    for life in 0..LIVES {
        let group = bob.group(hers.group().id());
        let mut board = group.open_board().unwrap();
        let what = format!("seed {seed}, life {life}");
        assert_holds(&board, &ledger.keys, &ledger.attachments, &what).await;
        for step in 0..STEPS {
            let key = format!("{life}/{step}");
            match rng.random_range(0..12) {
                0..3 => {
                    let made =
                        board.edit(|edit| _ = edit.get_or_insert_map("board").insert(edit, &*key, true));
                    ledger.keys.extend(made.ok().map(|_| key));
                }
                3 => ledger.attachments.extend(board.add_attachment(&[7; 30_000]).ok().map(|(id, _)| id)),
                4..6 => bob.set_online(rng.random()).unwrap(),
                6..8 => {
                    let roles = [Some(Role::Editor), Some(Role::Editor), Some(Role::Viewer), None];
                    give(hers.group(), &bob, roles[rng.random_range(0..roles.len())]).await;
                }
                8 => {
                    drop(board);
                    board = group.open_board().unwrap();
                }
                _ => {
                    let flushed = tokio::join!(
                        timeout(MOMENT, group.flush()),
                        timeout(MOMENT, group.flush_attachments())
                    );
                    ledger.saved.0 = if flushed.0 == Ok(Ok(())) { ledger.keys.len() } else { ledger.saved.0 };
                    ledger.saved.1 =
                        if flushed.1 == Ok(Ok(())) { ledger.attachments.len() } else { ledger.saved.1 };
                }
            }
        }
        // This thread also runs the client, so the copy is what a kill would leave.
        bob.set_online(false).unwrap();
        soon(bob.stored()).await.unwrap();
        copy_folder(&home(life), &home(life + 1));
        drop(board);
        bob.close().await.unwrap();

        let newcomer = new_user(relays.options(2)).await;
        give(hers.group(), &newcomer, Some(Role::Viewer)).await;
        let theirs = newcomer.group(group.id()).open_board().unwrap();
        soon(theirs.sync()).await.unwrap();
        assert_holds(&theirs, &ledger.keys[..ledger.saved.0], &ledger.attachments[..ledger.saved.1], &what)
            .await;
        bob = Client::open(SqliteStorage::open(home(life + 1)).unwrap(), relays.options(1)).unwrap();
    }
}

#[tokio::test]
async fn what_is_confirmed_is_saved_and_what_is_not_is_kept() {
    let relays = Relays::start();
    futures_util::future::join_all((0..SEEDS).map(|seed| play(&relays, seed))).await;
}
