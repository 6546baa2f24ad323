//! Times adds to a space whose boards all have a fresh deletion. Arguments: the federation file, the number of boards,
//! `editor` or `admin`, and optionally `absent` for a second writer that is offline.
use std::time::Instant;

use tessellate_sdk::yrs::{Map, ReadTxn, WriteTxn};
use tessellate_sdk::{
    BoardId, Client, Enrolment, MemoryStorage, Options, Result, Role, generate_recovery_key,
};

async fn device(enrolment: Enrolment) -> Result<Client> {
    let options = Options::from_file(std::env::args().nth(1).unwrap())?;
    let client = Client::create(MemoryStorage::default(), options, enrolment)?;
    client.sync().await?;
    Ok(client)
}

async fn hire(what: &str, admin: &Client, boards: &[BoardId], role: Role) -> Result<()> {
    let (guest, group) = (device(Enrolment::NewUser(generate_recovery_key())).await?, boards[0].group);
    let (began, add) = (Instant::now(), admin.group(group).add(&[guest.user()], role)?);
    let ended = async { add.await.map(|_| began.elapsed()) };
    let read = async {
        guest.group(group).joined().await?;
        let (joined, mut reads) = (began.elapsed(), Vec::new());
        for id in boards.iter().step_by(boards.len() / 10).take(5) {
            let (opened, board) = (Instant::now(), guest.open_board(*id)?);
            board.sync().await?;
            reads.push(opened.elapsed().as_millis());
            assert_eq!(
                board.read(|doc| doc.get_map("m").unwrap().get(doc, "note").unwrap().to_string(doc))?,
                "public"
            );
        }
        Ok((joined, reads))
    };
    let (ended, (joined, reads)) = tokio::try_join!(ended, read)?;
    println!("{what}: joined {joined:.2?}, five old boards in {reads:?} ms, ended {ended:.2?}");
    guest.close().await
}

#[tokio::main]
async fn main() -> Result<()> {
    let args = Vec::from_iter(std::env::args());
    let role = if args[3] == "admin" { Role::Admin } else { Role::Editor };
    let ann = device(Enrolment::NewUser(generate_recovery_key())).await?;
    let (group, created) = ann.create_group("Company")?;
    created.await?;
    if args.len() > 4 {
        let bob = device(Enrolment::NewUser(generate_recovery_key())).await?;
        group.add(&[bob.user()], Role::Editor)?.await?;
        bob.close().await?;
    }
    let mut boards = Vec::new();
    for number in 0..args[2].parse().unwrap() {
        let board = ann.open_board(group.create_board(&format!("Board {number}"))?)?;
        for value in ["secret", "public"] {
            board.edit(|edit| _ = edit.get_or_insert_map("m").insert(edit, "note", value))?;
        }
        boards.push(board.id());
        if number % 50 == 49 {
            group.flush().await?;
        }
    }
    group.flush().await?;
    hire("after deletions", &ann, &boards, role).await?;
    hire("again", &ann, &boards, role).await?;
    let second = device(Enrolment::Link(ann.link_device()?)).await?;
    second.group(group.id()).joined().await?;
    ann.close().await?;
    for _ in 0..3 {
        hire("second device", &second, &boards, role).await?;
    }
    Ok(())
}
