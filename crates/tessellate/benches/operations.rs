//! Times each SDK operation and command against five local relays, and prints a Markdown table.
//!
//! `cargo bench -p tessellate --bench operations`

#[allow(dead_code, unused_imports, reason = "the tests use the rest")]
#[path = "../tests/end_to_end/harness/mod.rs"]
mod harness;

use std::time::{Duration, Instant};

use futures_util::{StreamExt, stream};
use harness::{Home, Relays, new_user, noise, set};
use tessellate_sdk::{Client, Group, Role, SqliteStorage};

const REPEATS: usize = 5;
const CASES: [Case; 4] = [
    Case { members: 3, keys: 10 },
    Case { members: 300, keys: 10 },
    Case { members: 2_000, keys: 10 },
    Case { members: 3, keys: 100_000 },
];

struct Case {
    members: usize,
    keys: usize,
}

/// Each operation's times, in the order in which the operations first ran.
#[derive(Default)]
struct Timings(Vec<(String, Vec<Duration>)>);

impl Timings {
    async fn time<T>(&mut self, name: &str, work: impl Future<Output = T>) -> T {
        let start = Instant::now();
        let result = work.await;
        let elapsed = start.elapsed();
        match self.0.iter_mut().find(|(known, _)| known == name) {
            Some((_, times)) => times.push(elapsed),
            None => self.0.push((name.into(), vec![elapsed])),
        }
        result
    }

    async fn command(&mut self, home: &Home, arguments: &[&str]) -> String {
        let name = format!("`tessellate {}`", arguments[..arguments.len().min(2)].join(" "));
        self.time(&name, async { home.ok(arguments) }).await
    }

    fn median_ms(&self, row: usize) -> f64 {
        let mut times = self.0[row].1.clone();
        times.sort();
        times[times.len() / 2].as_secs_f64() * 1e3
    }
}

#[tokio::main(worker_threads = 4)]
async fn main() {
    let mut columns = Vec::new();
    for case in &CASES {
        eprintln!("{} members, {} keys", case.members, case.keys);
        let (relays, mut timings) = (Relays::start(), Timings::default());
        let admin = relays.user("admin");
        let group = admin.group_with(&[]);
        populate(&relays, &admin, &group, case).await;
        for repeat in 0..REPEATS {
            time_sdk(&mut timings, &relays, &admin, &group, repeat).await;
            time_commands(&mut timings, &relays, &admin, &group, repeat).await;
        }
        columns.push(timings);
    }
    let titles = CASES.map(|case| format!("{} members, {} keys", case.members, case.keys));
    println!("| Median of {REPEATS}, ms | {} |\n|---{}|", titles.join(" | "), "|---:".repeat(CASES.len()));
    for (row, (name, _)) in columns[0].0.iter().enumerate() {
        let cells = columns.iter().map(|column| column.median_ms(row));
        let cells: Vec<_> = cells.map(|ms| format!("{ms:.*}", if ms < 1.0 { 3 } else { 1 })).collect();
        println!("| {name} | {} |", cells.join(" | "));
    }
}

fn open(relays: &Relays, home: &Home, group: &str) -> (Client, Group) {
    let client = Client::open(SqliteStorage::open(&home.path).unwrap(), relays.options(0)).unwrap();
    let group = client.group(group.parse().unwrap());
    (client, group)
}

async fn populate(relays: &Relays, admin: &Home, group: &str, case: &Case) {
    let users =
        stream::iter(1..case.members).map(async |index| new_user(relays.options(index % 5)).await.user());
    let users: Vec<_> = users.buffer_unordered(50).collect().await;
    let (client, group) = open(relays, admin, group);
    group.add(&users, Role::Editor).unwrap().await.unwrap();
    let board = group.open_board().unwrap();
    for key in 0..case.keys {
        set(&board, key, "a value of about the length of a short label");
        if key % 500 == 0 {
            group.flush().await.unwrap();
        }
    }
    group.flush().await.unwrap();
    client.close().await.unwrap();
}

async fn time_sdk(timings: &mut Timings, relays: &Relays, admin: &Home, group: &str, repeat: usize) {
    let (client, group) = timings.time("`Client::open`", async { open(relays, admin, group) }).await;
    let board = timings.time("`open_board`", async { group.open_board().unwrap() }).await;
    timings.time("`sync`, connecting first", board.sync()).await.unwrap();
    timings.time("`sync` again", board.sync()).await.unwrap();
    for _ in 0..20 {
        let edit = timings.time("`edit`", async { set(&board, "edited", "value") }).await;
        timings.time("`saved`", board.saved(edit)).await.unwrap();
    }
    timings.time("`members`", async { group.members().unwrap() }).await;

    let guest = timings.time("`Client::create` and `sync`", new_user(relays.options(1))).await;
    timings.time("`add`", async { group.add(&[guest.user()], Role::Editor)?.await }).await.unwrap();
    let guests = guest.group(group.id()).open_board().unwrap();
    timings.time("The newcomer's `sync`", guests.sync()).await.unwrap();
    let content = noise(10_000_000 + repeat);
    let upload = async {
        let (blob, saved) = board.add_attachment(&content)?;
        saved.await.map(|()| blob)
    };
    let blob = timings.time("`add_attachment`, 10 MB", upload).await.unwrap();
    timings.time("`attachment`, 10 MB", guests.attachment(blob)).await.unwrap();
    timings.time("`rotate`", async { group.rotate()?.await }).await.unwrap();
    timings.time("`remove`", async { group.remove(guest.user())?.await }).await.unwrap();
    timings.time("`close`", client.close()).await.unwrap();
}

async fn time_commands(timings: &mut Timings, relays: &Relays, admin: &Home, group: &str, repeat: usize) {
    let guest = timings.time("`tessellate init`", async { relays.user(&format!("guest-{repeat}")) }).await;
    timings.command(admin, &["group", "create"]).await;
    timings.command(admin, &["board", "set", group, "edited", "value"]).await;
    timings.command(admin, &["board", "show", group]).await;
    timings.command(admin, &["group", "status", group]).await;
    timings.command(admin, &["group", "list"]).await;
    timings.command(admin, &["group", "add", group, &guest.user]).await;
    timings.time("The newcomer's `board show`", async { guest.board(group) }).await;
    timings.command(admin, &["group", "rotate", group]).await;
    timings.command(admin, &["group", "remove", group, &guest.user]).await;
    let link = timings.command(admin, &["invite", "create", group]).await;
    timings.command(&guest, &["invite", "join", &link]).await;
}
