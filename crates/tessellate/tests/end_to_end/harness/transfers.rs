//! Something large on a narrow line, through the SDK or the command line. Tests judge the counts, and the
//! `slow_links` benchmark prints the times.

use std::time::{Duration, Instant};

use tessellate_sdk::{Board, Client, Options, RelayId, Role};

use super::line::{Line, Traffic};
use super::{Home, Relays, contents, new_user, noise, set, soon, team};

const KEYSTROKE_EVERY: Duration = Duration::from_millis(700);
const SMALL_EDIT_BYTES: usize = 2_000;

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Transfer {
    BoardDown,
    AttachmentDown,
    AttachmentUp,
    LargeEditUp,
    BacklogUp,
}

pub struct Figures {
    /// `None` if it had not ended by [`super::PATIENCE`].
    pub took: Option<Duration>,
    pub traffic: Traffic,
    /// How long keystrokes on another board took to be saved: on the idle line, and beside the transfer.
    #[allow(dead_code, reason = "only the benchmark judges times")]
    pub usual_keystroke: Duration,
    pub keystrokes: Vec<Duration>,
}

impl Transfer {
    pub const ALL: [Transfer; 5] =
        [Self::BoardDown, Self::AttachmentDown, Self::AttachmentUp, Self::LargeEditUp, Self::BacklogUp];

    /// In the direction in which it goes.
    pub fn bytes_of(self, traffic: Traffic) -> usize {
        traffic.bytes[usize::from(matches!(self, Transfer::BoardDown | Transfer::AttachmentDown))]
    }

    /// The device is connected when it begins.
    pub async fn through_sdk(self, relays: &Relays, bytes: usize, kbit_s: u64) -> Figures {
        let line = Line::to(relays.cluster.federation.clone()).await;
        let mut options = Options::from(line.federation.clone());
        options.config.preferred_relay = Some(RelayId::ALL[0]);
        let [(ann, small), (bob, _)] = team([options, relays.options(1)]).await;
        let bobs = shared_board(&bob, &ann).await;
        let group = ann.group(bobs.group().id());
        let (mut anns, mut attachment) = (None, None);
        match self {
            Transfer::BoardDown => soon(bobs.saved(fill(&bobs, bytes, SMALL_EDIT_BYTES))).await.unwrap(),
            Transfer::AttachmentDown => {
                let (blob, saved) = bobs.add_attachment(&noise(bytes)).unwrap();
                soon(saved).await.unwrap();
                attachment = Some(blob);
            }
            _ => {}
        }
        if self != Transfer::BoardDown {
            soon(anns.insert(group.open_board().unwrap()).sync()).await.unwrap();
        }
        line.narrow(kbit_s);
        keystroke(&small).await;
        let (usual_keystroke, mut keystrokes) = (keystroke(&small).await, Vec::new());

        line.take_traffic();
        let (began, anns) = (Instant::now(), anns.unwrap_or_else(|| group.open_board().unwrap()));
        let transfer = async {
            match self {
                Transfer::BoardDown => anns.sync().await.unwrap(),
                Transfer::AttachmentDown => {
                    assert!(anns.attachment(attachment.unwrap()).await.unwrap() == noise(bytes))
                }
                Transfer::AttachmentUp => anns.add_attachment(&noise(bytes)).unwrap().1.await.unwrap(),
                Transfer::LargeEditUp => anns.saved(fill(&anns, bytes, bytes)).await.unwrap(),
                Transfer::BacklogUp => anns.saved(fill(&anns, bytes, SMALL_EDIT_BYTES)).await.unwrap(),
            }
        };
        let typing = async {
            loop {
                tokio::time::sleep(KEYSTROKE_EVERY).await;
                keystrokes.push(keystroke(&small).await);
            }
        };
        let took = tokio::select! {
            ended = tokio::time::timeout(super::PATIENCE, transfer) => ended.ok().map(|()| began.elapsed()),
            () = typing => None,
        };
        let traffic = line.take_traffic();
        if took.is_some() {
            soon(bobs.sync()).await.unwrap();
            assert!(contents(&anns) == contents(&bobs));
        }
        Figures { took, traffic, usual_keystroke, keystrokes }
    }

    /// One command, from its start to its end, so its own dial and handshake count.
    pub async fn through_command_line(self, relays: &Relays, bytes: usize, kbit_s: u64) -> Figures {
        let (line, name) = (Line::to(relays.cluster.federation.clone()).await, format!("{self:?}-{kbit_s}"));
        let [federation, file] =
            ["toml", "bin"].map(|end| relays.path(&format!("{name}.{end}")).display().to_string());
        std::fs::write(&federation, line.federation.to_toml()).unwrap();
        std::fs::write(&file, noise(bytes)).unwrap();
        let ann = tokio::task::block_in_place(|| Home::init(relays.path(&name), &federation));
        let bob = new_user(relays.options(1)).await;
        let (group, created) = bob.create_group("Large").unwrap();
        soon(created).await.unwrap();
        soon(group.add(&[ann.user.parse().unwrap()], Role::Editor).unwrap()).await.unwrap();
        let (bobs, id) = (group.open_board().unwrap(), group.id().to_string());
        tokio::task::block_in_place(|| ann.board(&id));

        let operand = match self {
            Transfer::BoardDown => {
                soon(bobs.saved(fill(&bobs, bytes, SMALL_EDIT_BYTES))).await.unwrap();
                String::new()
            }
            Transfer::AttachmentDown => {
                let (blob, saved) = bobs.add_attachment(&noise(bytes)).unwrap();
                soon(saved).await.unwrap();
                blob.to_string()
            }
            Transfer::AttachmentUp => file.clone(),
            Transfer::LargeEditUp => super::noisy_text(bytes),
            Transfer::BacklogUp => {
                // They become one large edit, which is compressed.
                let (key, value) = (|nth: usize| nth.to_string(), |nth| super::noisy_text(bytes / 10 + nth));
                // A line that carries nothing leaves them in the outbox.
                line.narrow(0);
                let offline = |nth| {
                    ann.run(&["board", "set", &id, &key(nth), &value(nth), "--timeout", "0.2"]).expect(3)
                };
                tokio::task::block_in_place(|| (0..10).for_each(|nth| _ = offline(nth)));
                String::new()
            }
        };
        let command = match self {
            Transfer::BoardDown => vec!["board", "show", &id],
            Transfer::AttachmentDown => vec!["attachment", "get", &id, &operand, "--output", &file],
            Transfer::AttachmentUp => vec!["attachment", "add", &id, &operand],
            Transfer::LargeEditUp => vec!["board", "set", &id, "key", &operand],
            Transfer::BacklogUp => vec!["sync"],
        };
        line.narrow(kbit_s);
        line.take_traffic();
        let began = Instant::now();
        let outcome = tokio::task::block_in_place(|| ann.run(&command));
        let (took, traffic) = ((outcome.code == Some(0)).then(|| began.elapsed()), line.take_traffic());
        Figures { took, traffic, usual_keystroke: Duration::ZERO, keystrokes: Vec::new() }
    }
}

async fn shared_board(owner: &Client, editor: &Client) -> Board {
    let (group, created) = owner.create_group("Large").unwrap();
    soon(created).await.unwrap();
    soon(group.add(&[editor.user()], Role::Editor).unwrap()).await.unwrap();
    soon(editor.group(group.id()).joined()).await.unwrap();
    group.open_board().unwrap()
}

/// Returns the last edit.
fn fill(board: &Board, bytes: usize, edit_bytes: usize) -> tessellate_sdk::EditId {
    // Only a large edit is compressed.
    let value =
        if edit_bytes > SMALL_EDIT_BYTES { super::noisy_text(edit_bytes) } else { "x".repeat(edit_bytes) };
    (0..bytes / edit_bytes).fold(None, |_, nth| Some(set(board, nth, &value))).unwrap()
}

async fn keystroke(board: &Board) -> Duration {
    let began = Instant::now();
    board.saved(set(board, "key", "x")).await.unwrap();
    began.elapsed()
}
