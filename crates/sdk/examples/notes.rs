//! Two users share a note. Start relays, then run this against them:
//!
//! ```sh
//! cargo run -p tessellate -- cluster up --dir /tmp/relays
//! cargo run -p tessellate-sdk --example notes -- /tmp/relays/federation.toml
//! ```

use std::error::Error;
use std::path::Path;

use tessellate_sdk::yrs::{GetString, ReadTxn, Text, WriteTxn};
use tessellate_sdk::{Client, Enrolment, Event, Options, Role, SqliteStorage, generate_recovery_key};

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let federation = std::env::args().nth(1).ok_or("usage: notes FEDERATION_FILE")?;
    let homes = tempfile::tempdir()?;
    let alice = new_user(&homes.path().join("alice"), &federation).await?;
    let bob = new_user(&homes.path().join("bob"), &federation).await?;

    let (group, _created) = alice.create_group("Shopping")?;
    let added = group.add(&[bob.user()], Role::Editor)?.await?;
    println!("Bob was added in epoch {}", added.epoch);

    let mut bobs_events = bob.events();
    let bobs_board = bob.group(group.id()).open_board()?;

    // The edit is in Alice's document at once. Being saved at two relays comes later.
    let board = group.open_board()?;
    if let Some(edit) = board.edit(|edit| edit.get_or_insert_text("note").push(edit, "Buy milk"))? {
        println!("Alice's edit is {:?}", board.edit_state(edit)?);
        board.saved(edit).await?;
        println!("Alice's edit is {:?}", board.edit_state(edit)?);
    }

    while !matches!(bobs_events.recv().await?, Event::Merged { .. }) {}
    let note = bobs_board.read(|document| document.get_text("note").map(|note| note.get_string(document)))?;
    println!("Bob reads: {}", note.unwrap_or_default());

    alice.close().await?;
    Ok(bob.close().await?)
}

/// An app does this once, and from then on calls `Client::open`.
async fn new_user(home: &Path, federation: &str) -> tessellate_sdk::Result<Client> {
    let enrolment = Enrolment::NewUser(generate_recovery_key());
    let client = Client::create(SqliteStorage::open(home)?, Options::from_file(federation)?, enrolment)?;
    client.sync().await?;
    Ok(client)
}
