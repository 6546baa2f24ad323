//! Times keystrokes from one device to another, for pairs of users who type at a person's pace.
//!
//! ```sh
//! cargo run --release -p tessellate-sdk --example typing -- FEDERATION_FILE PAIRS SECONDS
//! ```

use std::error::Error;
use std::time::{Duration, Instant};

use futures_util::future::try_join_all;
use tessellate_sdk::yrs::{ReadTxn, Text, WriteTxn};
use tessellate_sdk::{Client, Enrolment, MemoryStorage, Options, Role, generate_recovery_key};

type Outcome<T> = Result<T, Box<dyn Error>>;

#[tokio::main(worker_threads = 4)]
async fn main() -> Outcome<()> {
    let [_, federation, pairs, seconds] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("usage: typing FEDERATION_FILE PAIRS SECONDS".into());
    };
    let keystrokes = seconds.parse::<u64>()? * 1000 / 225;
    let pairs = (0..pairs.parse()?).map(|pair| time_keystrokes(federation, pair, keystrokes));
    let mut waits = try_join_all(pairs).await?.concat();
    waits.sort_unstable();
    print!("{} keystrokes, ms until seen:", waits.len());
    for per_mille in [500, 980, 990, 995, 999] {
        print!(" p{} {}", per_mille as f32 / 10.0, waits[waits.len() * per_mille / 1000].as_millis());
    }
    println!();
    Ok(())
}

async fn time_keystrokes(federation: &str, pair: u64, keystrokes: u64) -> Outcome<Vec<Duration>> {
    let (writer, reader) = tokio::try_join!(new_user(federation), new_user(federation))?;
    let (group, _created) = writer.create_group("Typing")?;
    group.add(&[reader.user()], Role::Editor)?.await?;
    let (board, copy) = (group.open_board()?, reader.group(group.id()).open_board()?);
    copy.sync().await?;
    let (mut typed, mut seen, mut events) = (Vec::new(), Vec::new(), reader.events());
    let typing = async {
        for nth in 0..keystrokes {
            tokio::time::sleep(Duration::from_millis(120 + (pair + 131 * nth) % 211)).await;
            typed.push(Instant::now());
            board.edit(|edit| edit.get_or_insert_text("note").push(edit, "x"))?;
        }
        Outcome::Ok(())
    };
    let reading = async {
        while seen.len() < keystrokes as usize {
            events.recv().await?;
            let shown =
                copy.read(|document| document.get_text("note").map_or(0, |note| note.len(document)))?;
            seen.resize(shown as usize, Instant::now());
        }
        Outcome::Ok(())
    };
    tokio::try_join!(typing, reading)?;
    Ok(seen.into_iter().zip(typed).map(|(seen, typed)| seen - typed).collect())
}

async fn new_user(federation: &str) -> tessellate_sdk::Result<Client> {
    let enrolment = Enrolment::NewUser(generate_recovery_key());
    let client = Client::create(MemoryStorage::default(), Options::from_file(federation)?, enrolment)?;
    client.sync().await.map(|_| client)
}
