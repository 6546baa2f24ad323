//! Makes owned groups as a new user, and prints that user and the last group.
//! Arguments: FEDERATION OWNER SUCCESSOR GROUPS BOARDS (member|outsider) (plain|deletions) [delete]

use futures_util::{StreamExt, stream};
use tessellate_sdk::yrs::{Map, WriteTxn};
use tessellate_sdk::{Client, Enrolment, MemoryStorage, Options, Role, UserId, generate_recovery_key};

#[tokio::main(worker_threads = 2)]
async fn main() {
    let a: Vec<String> = std::env::args().collect();
    let (owner, successor): (UserId, UserId) = (a[2].parse().unwrap(), a[3].parse().unwrap());
    let (groups, boards): (usize, usize) = (a[4].parse().unwrap(), a[5].parse().unwrap());
    let members = Vec::from_iter((a[6] == "member").then_some((successor, Role::Editor)));
    let enrolment = Enrolment::NewUser(generate_recovery_key());
    let client = Client::create(MemoryStorage::default(), Options::from_file(&a[1]).unwrap(), enrolment).unwrap();
    client.sync().await.unwrap();
    let make = async |_| {
        let (group, made) = client.create_owned_group("", owner, &members).await.unwrap();
        made.await.unwrap();
        let further = (1..boards).map(|nth| group.create_board(&format!("board {nth}")).unwrap());
        let ids = Vec::from_iter(further.chain([group.id().first_board()]));
        let fill = async |id| {
            let board = client.open_board(id).unwrap();
            for value in ["old", "new"].into_iter().skip(usize::from(a[7] == "plain")) {
                let edit = board.edit(|edit| _ = edit.get_or_insert_map("board").insert(edit, "key", value));
                board.saved(edit.unwrap().unwrap()).await.unwrap();
            }
        };
        stream::iter(ids).for_each_concurrent(64, &fill).await;
        group.flush().await.unwrap();
        if a.len() > 8 {
            let began = std::time::Instant::now();
            group.delete().unwrap().await.unwrap();
            eprintln!("deleted in {:?}", began.elapsed());
        }
        group.id()
    };
    let made: Vec<_> = stream::iter(0..groups).map(&make).buffer_unordered(32).collect().await;
    println!("{} {}", client.user(), made[groups - 1]);
}
