//! Each kind of work, on each kind of board, in each state of its device, against each call that reports or ends work.
//!
//! The author is destroyed the moment that the call says that all is saved. A member that was away must then get the work.

use tessellate_device::membership::{Change, Role};
use tessellate_device::{Condition, Error, KeyEdit, Postponed, VersionId, WorkSoFar, subdocument_board};
use tessellate_sim::{Dev, World, nth_board, relay};
use tessellate_wire::{BlobId, BoardId, GroupId};

use super::{noise, seconds, set_role};
use crate::{await_key, team};

const BOARDS: [fn(GroupId) -> BoardId; 3] =
    [|group| group.first_board(), |group| nth_board(group, 1), |group| subdocument_board(group, "page")];
const KEY: &str = "the key";
const FILE: &[u8] = &[7; 100_000];

#[derive(Debug, Clone, Copy, PartialEq)]
enum Kind {
    Edit,
    LargeEdit,
    /// An import that finds its content on the board, as another's unsaved edit.
    Found,
    Postponed,
    Attachment,
    Stream,
    Title,
    Version,
}

#[derive(Debug, Clone, Copy)]
enum State {
    Open,
    Closed,
    Restarted,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Call {
    Status,
    Flush,
    SignOut,
    Leave,
    /// An admin takes the right to write, and gives it back.
    Demotion,
}

/// By what a member finds the work.
#[derive(Clone, Copy)]
enum Work {
    Key,
    Draft(BlobId),
    File(BlobId),
    Title,
    Version(VersionId),
}

struct Scene {
    world: World,
    admin: Dev,
    author: Dev,
    reader: Dev,
    board: BoardId,
}

impl Scene {
    fn new(board_of: fn(GroupId) -> BoardId) -> Scene {
        let mut world = World::new(1);
        let ([author, admin, reader], group) = team(&mut world);
        set_role(&mut world, [author, admin], group, Role::Admin);
        world.close(admin, group);
        world.kill(reader);
        let mut scene = Scene { world, admin, author, reader, board: board_of(group) };
        scene.sync(author);
        scene
    }

    fn sync(&mut self, device: Dev) {
        let board = self.board;
        self.world.open(device, board);
        self.world.act(device, |core| core.sync_board(board));
        self.world.run_until("it has synced", |world| world.device(device).board_status(board).is_synced);
    }

    /// It leaves the author offline.
    fn make(&mut self, kind: Kind) -> Work {
        let (world, author, board) = (&mut self.world, self.author, self.board);
        if kind == Kind::Found {
            let other = crate::add_member(world, self.admin, board.group, 0, Role::Editor);
            world.open(other, board);
            (1..5).for_each(|seat| world.kill(relay(seat)));
            world.set(other, board, KEY, &noise(50_000));
            await_key(world, author, board, KEY);
            world.destroy(other);
            world.kill(relay(0));
            (1..5).for_each(|seat| world.start(relay(seat)));
        } else if kind == Kind::Title {
            world.synced_list(author, board.group);
        }
        world.isolate(author);
        match kind {
            Kind::Edit => _ = world.set(author, board, KEY, "1"),
            Kind::LargeEdit => _ = world.set(author, board, KEY, &noise(50_000)),
            Kind::Found => {
                world
                    .act(author, |core| core.import(board, &core.export(board).unwrap().unwrap(), false))
                    .unwrap();
            }
            Kind::Postponed => {
                let edit = KeyEdit { map: "map".into(), key: KEY.into(), value: Some("1".into()) };
                world.act(author, |core| {
                    core.postpone(
                        board,
                        Postponed { edit, ids: vec!["1".into()], condition: Condition::Always },
                    )
                });
            }
            Kind::Attachment => {
                return Work::File(world.act(author, |core| core.add_attachment(board, FILE)).unwrap());
            }
            Kind::Stream => {
                return Work::Draft(world.act(author, |core| core.begin_attachment(board)).unwrap());
            }
            Kind::Title => {
                world.act(author, |core| core.create_board(board.group, KEY)).unwrap();
                return Work::Title;
            }
            Kind::Version => {
                return Work::Version(
                    world.act(author, |core| core.save_version(board, KEY)).unwrap().unwrap(),
                );
            }
        }
        Work::Key
    }

    /// Does what is left to the app.
    fn finish(&mut self, work: Work) -> Work {
        let (author, board) = (self.author, self.board);
        let postponed = self.world.device(author).postponed(board).unwrap();
        if !postponed.is_empty() {
            self.sync(author);
            self.world.act(author, |core| core.make_postponed(board, &postponed)).unwrap();
        }
        let Work::Draft(draft) = work else { return work };
        self.world.act(author, |core| core.extend_attachment(board, draft, FILE)).unwrap();
        Work::File(self.world.act(author, |core| core.finish_attachment(board, draft)).unwrap())
    }

    fn demote_and_promote(&mut self) {
        let (both @ [_, author], board) = ([self.admin, self.author], self.board);
        set_role(&mut self.world, both, board.group, Role::Viewer);
        self.world.heal();
        self.world.run_until("the author knows", |world| world.device(author).check_writable(board).is_err());
        self.world.run_for(seconds(1));
        assert!(self.world.device(author).has_unsaved_work(), "the work is forgotten");
        set_role(&mut self.world, both, board.group, Role::Editor);
        self.world.run_until("the author knows", |world| world.device(author).check_writable(board).is_ok());
        if self.world.device(author).board_status(board).refused > 0 {
            self.sync(author);
            self.world
                .act(author, |core| core.import(board, &core.export(board).unwrap().unwrap(), false))
                .unwrap();
        }
    }

    fn expect_at_reader(&mut self, work: Work) {
        let (reader, board) = (self.reader, self.board);
        self.world.start(reader);
        self.sync(reader);
        let world = &mut self.world;
        match work {
            Work::Key => await_key(world, reader, board, KEY),
            Work::File(blob) => assert!(world.read_range(reader, board, blob, 0..u64::MAX).unwrap() == FILE),
            Work::Title => world.run_until("it is listed", |world| {
                world.synced_list(reader, board.group).iter().any(|info| info.title == KEY)
            }),
            Work::Version(version) => {
                world.run_for(seconds(2));
                assert!((0..20).any(|_| {
                    world.run_for(seconds(1));
                    world.act(reader, |core| core.version(board, version)).unwrap().is_some()
                }));
            }
            Work::Draft(_) => unreachable!("it has been finished"),
        }
    }
}

fn play(kind: Kind, board_of: fn(GroupId) -> BoardId, state: State, call: Call) {
    let mut scene = Scene::new(board_of);
    let (author, board, work) = (scene.author, scene.board, scene.make(kind));
    println!("{kind:?} on {board:?}, {state:?}, {call:?}");
    scene.world.run_for(seconds(1));
    match state {
        State::Open => {}
        State::Closed => scene.world.close(author, board),
        State::Restarted => {
            scene.world.close(author, board);
            scene.world.restart(author);
        }
    }
    let leave = (call == Call::Leave).then(|| scene.world.change(author, board.group, Change::Leave));
    let mut waits = Vec::from_iter(
        scene.world.device(author).boards_with_work(board.group).into_iter().map(WorkSoFar::on),
    );
    let mut says_saved = |world: &mut World| {
        let device = world.device(author);
        match call {
            Call::Status => {
                [board, board.group.index()].iter().all(|id| !device.board_status(*id).has_work())
            }
            Call::Flush => waits.iter_mut().all(|wait| device.has_ended(wait)),
            Call::SignOut | Call::Demotion => !device.has_unsaved_work(),
            Call::Leave => leave.and_then(|leave| world.outcome(author, leave)).is_some_and(|it| it.is_ok()),
        }
    };
    assert!(!says_saved(&mut scene.world), "it is called saved offline");
    if call == Call::Demotion {
        scene.demote_and_promote();
    }
    scene.world.heal();
    if matches!(kind, Kind::Stream | Kind::Postponed) {
        assert!(!scene.world.run_within(seconds(5), &mut says_saved), "it is called saved unfinished");
    }
    let work = scene.finish(work);
    scene.world.run_until("all is saved", says_saved);
    scene.world.destroy(author);
    scene.expect_at_reader(work);
}

fn play_all(kind: Kind) {
    // A stream ends with its app, and its call has not returned.
    let states = [State::Open, State::Closed, State::Restarted];
    for state in &states[..if kind == Kind::Stream { 2 } else { 3 }] {
        for call in [Call::Status, Call::Flush, Call::SignOut, Call::Leave, Call::Demotion] {
            // A refused import of another's edit leaves no own work to keep.
            if !(call == Call::Demotion && kind == Kind::Found) {
                BOARDS.into_iter().for_each(|board_of| play(kind, board_of, *state, call));
            }
        }
    }
}

#[test]
fn no_call_loses_an_edit() {
    play_all(Kind::Edit);
}

#[test]
fn no_call_loses_a_large_edit() {
    play_all(Kind::LargeEdit);
}

#[test]
fn no_call_loses_what_an_import_has_found() {
    play_all(Kind::Found);
}

#[test]
fn no_call_loses_a_postponed_edit() {
    play_all(Kind::Postponed);
}

#[test]
fn no_call_loses_an_attachment() {
    play_all(Kind::Attachment);
}

#[test]
fn no_call_loses_a_streamed_attachment() {
    play_all(Kind::Stream);
}

#[test]
fn no_call_loses_a_title() {
    play_all(Kind::Title);
}

#[test]
fn no_call_loses_a_version() {
    play_all(Kind::Version);
}

#[test]
fn a_version_outlasts_a_demotion_with_its_attachments() {
    let mut scene = Scene::new(|group| group.first_board());
    let (author, reader, board) = (scene.author, scene.reader, scene.board);
    let all_saved = |world: &mut World| !world.device(author).has_unsaved_work();
    let file = scene.world.act(author, |core| core.add_attachment(board, FILE)).unwrap();
    scene.world.run_until("the file is saved", all_saved);
    let version = scene.make(Kind::Version);
    scene.demote_and_promote();
    scene.world.act(author, |core| core.remove_attachment(board, file)).unwrap();
    scene.world.run_until("all is saved", all_saved);
    scene.world.destroy(author);
    scene.expect_at_reader(version);
    assert!(scene.world.read_range(reader, board, file, 0..u64::MAX).unwrap() == FILE);
}

#[test]
fn a_clear_erases_no_work_that_has_not_been_discarded() {
    use Kind::*;
    for kind in [Edit, LargeEdit, Postponed, Attachment, Title, Version] {
        for board_of in BOARDS {
            let mut scene = Scene::new(board_of);
            scene.make(kind);
            let Scene { mut world, admin, author, board, .. } = scene;
            world.commit(admin, board.group, Change::Remove { user: world.user(author) });
            world.run_for(seconds(1));
            world.heal();
            world.run_until("the author knows", |world| world.device(author).check_writable(board).is_err());
            world.run_for(seconds(1));
            let cleared = world.act(author, |core| core.clear_group(board.group));
            assert_eq!(cleared, Err(Error::HoldsWork), "{kind:?} on {board:?}");
            for id in world.device(author).boards_with_work(board.group) {
                world.act(author, |core| core.discard_refused(id));
            }
            assert_eq!(world.act(author, |core| core.clear_group(board.group)), Ok(()), "{kind:?}");
        }
    }
}
